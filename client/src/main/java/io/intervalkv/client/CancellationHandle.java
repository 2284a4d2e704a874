package io.intervalkv.client;

import io.intervalkv.client.internal.future.CallGroup;

/**
 * Cancels the transactions that got it with {@link TransactionOptions#withCancellationHandle}. Any
 * number of transactions, of any sessions and threads, can share one handle.
 */
public final class CancellationHandle extends CallGroup {
  public CancellationHandle() {}

  /**
   * Rolls back each transaction of this handle that has not begun to commit, and each one that
   * starts later. A commit that has begun continues, and is not retried. Never blocks.
   *
   * @return true if none of these transactions has committed, and none ever will. Otherwise the
   *     result of each call tells its outcome. Always false once a call with an idempotency key has
   *     started, because an earlier call of its request may commit.
   */
  public boolean cancel() {
    return cancelCalls();
  }
}
