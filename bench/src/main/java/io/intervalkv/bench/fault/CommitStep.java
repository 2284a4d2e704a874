package io.intervalkv.bench.fault;

import io.intervalkv.protocol.message.Request;
import java.util.random.RandomGenerator;

/** The point of a commit at which a session dies. */
enum CommitStep {
  /** The reads are complete and hold their intents. No Prepare frame is sent. */
  BEFORE_PREPARE,
  /** Some participants get their Prepare frame, and some do not. */
  DURING_PREPARE,
  /** All Prepare frames are sent, and no vote is received. */
  AFTER_PREPARE,
  /** The session knows the outcome. No Decide frame is sent. */
  BEFORE_DECIDE,
  /** Some participants get their Decide frame, and some do not. */
  DURING_DECIDE;

  /** Returns whether {@code request} begins the phase that contains this step. */
  boolean isFatalRequest(Request request) {
    return (this == BEFORE_DECIDE || this == DURING_DECIDE)
        ? request instanceof Request.Decide
        : request instanceof Request.Prepare;
  }

  /** Returns whether the frame with this index in the fatal phase is sent. */
  boolean shouldSendFrame(int frameIndex, RandomGenerator random) {
    return switch (this) {
      case BEFORE_PREPARE, BEFORE_DECIDE -> false;
      case AFTER_PREPARE -> true;
      case DURING_PREPARE, DURING_DECIDE ->
          frameIndex == 0 || (frameIndex > 1 && random.nextBoolean());
    };
  }
}
