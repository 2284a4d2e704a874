package io.intervalkv.client.internal.transaction;

import io.intervalkv.client.internal.limiter.AdmissionQueues;
import io.intervalkv.client.internal.limiter.AdmissionQueues.Cause;
import io.intervalkv.client.internal.limiter.AdmissionQueues.Resource;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.runtime.EventLoop;

/**
 * The wait of a transaction for an unavailable shard, between two attempts. It sends no request,
 * because the router probes the shard for all calls. Confined to the event loop.
 */
final class OutageWait extends AdmissionQueues.Waiter {
  private final Session session;
  private final Resource resource;
  private final Runnable continuation;
  private final EventLoop.Timer expiryTimer;

  /** Later runs {@code continuation}, or {@code timeoutHandler} at the deadline or close. */
  OutageWait(
      Session session,
      int shardId,
      long deadlineNanos,
      Runnable continuation,
      Runnable timeoutHandler) {
    this.session = session;
    this.resource = new Resource(Cause.OUTAGE, shardId, /* isSheddable= */ false);
    this.continuation = continuation;
    this.expiryTimer =
        session.schedule(
            session.getRemainingNanos(deadlineNanos),
            () -> {
              leaveQueue();
              timeoutHandler.run();
            });
    joinQueue();
  }

  private void joinQueue() {
    session.getLimiter().queues.addWaiter(this, resource, /* isRefusedByNode= */ false);
  }

  @Override
  protected void resumeAttempt() {
    if (session.getRouter().isShardUnavailable(resource.shardId())) {
      joinQueue();
    } else {
      cancelWait();
      continuation.run();
    }
  }

  @Override
  protected boolean tryShedAttempt() {
    return false;
  }

  /** Ends the wait without a call of either handler. */
  void cancelWait() {
    expiryTimer.cancel();
    leaveQueue();
  }
}
