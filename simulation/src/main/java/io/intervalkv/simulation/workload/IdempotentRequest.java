package io.intervalkv.simulation.workload;

import io.intervalkv.client.TransactionOptions;

/**
 * A request that several clients may repeat.
 *
 * @param nameIndex selects the idempotency key. Two consecutive keys differ only in their scope.
 * @param content the request's bytes, from which the client computes the fingerprint
 */
record IdempotentRequest(long nameIndex, byte content) {
  TransactionOptions addToOptions(TransactionOptions options) {
    return options.withIdempotencyKey(
        "scope" + nameIndex % 2, "request" + nameIndex / 2, new byte[] {content});
  }
}
