package io.intervalkv.server.shard.concurrency;

import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.shard.concurrency.WaitQueue.WaitReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the {@link Validator} keeps for one prepare request between its passes. A subclass decides
 * when they run.
 */
public abstract class Validation implements WaitQueue.Waiter {
  private final Request.Prepare request;

  /** The pinned states of the request's accesses, in their order. */
  final KeyState[] states;

  final List<ScanCheck> scanChecks;

  /** For the overwritten reads whose successors the row cache lacks; null if there are none. */
  @Nullable Map<KeyState, SuccessorLookup> successorLookups;

  private @Nullable WaitReason waitReason;

  protected Validation(Request.Prepare request) {
    this.request = request;
    this.states = new KeyState[request.accesses().size()];
    this.scanChecks = request.scans().isEmpty() ? List.of() : new ArrayList<>();
  }

  /** Delays the first pass until the returned action has run. */
  protected abstract Runnable addPendingLoad();

  public final Request.Prepare getRequest() {
    return request;
  }

  /** Returns what this validation is queued for, or null. */
  public final @Nullable WaitReason findWaitReason() {
    return waitReason;
  }

  @Override
  public final WaitReason getWaitReason() {
    return Objects.requireNonNull(waitReason, "validation is not queued");
  }

  final void setWaitReason(@Nullable WaitReason reason) {
    waitReason = reason;
  }
}
