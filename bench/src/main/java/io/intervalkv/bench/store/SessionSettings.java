package io.intervalkv.bench.store;

/**
 * The IntervalKV sessions of one process.
 *
 * @param isBlocking whether each request calls the blocking API, on a virtual thread of its own
 * @param hasIdempotencyKeys whether each request has an idempotency key
 */
public record SessionSettings(int count, boolean isBlocking, boolean hasIdempotencyKeys) {
  public static final SessionSettings SINGLE = new SessionSettings(1, false, false);
}
