package io.intervalkv.server.shard;

import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.Request;
import java.util.ArrayList;
import java.util.List;

/** The intents of one attempt on one shard. They share one lease. */
final class IntentOwner {
  final long ownerId;
  final long startMicros;

  /** Pinned. Other owners may have taken over the intents of some. */
  final List<KeyState> states = new ArrayList<>(2);

  final List<ScanRange> ranges = new ArrayList<>(0);
  long connectionId;
  long leaseNanos;

  /** After this monotonic time, others may take over, unless a read is in progress. */
  long expiryNanos;

  /** The requests that are queued for an intent. */
  int queuedRequestCount;

  /** The reads that have their intents, but wait for a barrier or for an earlier writer. */
  int activeReadCount;

  boolean isReleased;
  TransactionTag tag = TransactionTag.NONE;

  IntentOwner(IntentClaim claim) {
    this.ownerId = claim.ownerId();
    this.startMicros = claim.startMicros();
  }

  boolean isExpired(long nowNanos) {
    return activeReadCount == 0 && nowNanos >= expiryNanos;
  }

  /** Returns whether a validation has to respect this owner's intents. */
  boolean precedes(Request.Prepare request, long nowNanos) {
    return ownerId != request.intentOwnerId()
        && startMicros <= request.startMicros()
        && !isExpired(nowNanos);
  }
}
