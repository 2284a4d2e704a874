package io.intervalkv.server.statemachine;

import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import java.util.random.RandomGenerator;

/**
 * The nonces that one leader expects in each {@link Request.Guarded} request. They start at a
 * random value, so the nonces of other terms are invalid without any replicated state.
 */
public final class NonceTable {
  private final long initialNonce;

  /** Subjects that share a slot only cause each other additional round trips. */
  private final int[] changeCounts;

  public NonceTable(RandomGenerator random, int slotCount) {
    this.initialNonce = random.nextLong(1, Long.MAX_VALUE / 2);
    this.changeCounts = new int[slotCount];
  }

  /** Answers with the present nonce of {@code subjectId} and returns false, unless it matches. */
  public boolean admitRequest(long subjectId, Request.Guarded request, Responder responder) {
    long nonce = initialNonce + Integer.toUnsignedLong(changeCounts[getSlot(subjectId)]);
    if (request.nonce() != nonce) {
      responder.sendReply(new Reply.StaleNonce(nonce));
    }
    return request.nonce() == nonce;
  }

  /** Invalidates each request for {@code subjectId} that has been sent so far. */
  public void recordChange(long subjectId) {
    changeCounts[getSlot(subjectId)]++;
  }

  private int getSlot(long subjectId) {
    return Math.floorMod(subjectId, changeCounts.length);
  }
}
