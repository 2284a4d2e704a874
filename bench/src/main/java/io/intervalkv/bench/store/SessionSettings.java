package io.intervalkv.bench.store;

import io.intervalkv.protocol.cluster.NodeAddress;
import org.jspecify.annotations.Nullable;

/**
 * The IntervalKV sessions of one process.
 *
 * @param isBlocking whether each request calls the blocking API, on a virtual thread of its own
 * @param hasIdempotencyKeys whether each request has an idempotency key
 * @param gateway not null if each session is a connection to this gateway
 */
public record SessionSettings(
    int count, boolean isBlocking, boolean hasIdempotencyKeys, @Nullable NodeAddress gateway) {
  public static final SessionSettings SINGLE = new SessionSettings(1, false, false, null);
}
