package io.intervalkv.client.tooling;

import io.intervalkv.client.Transaction;
import io.intervalkv.transport.diagnostics.TransactionTrace;

/** Implemented by each {@link Transaction} of this library, for benchmarks. */
public interface TracedTransaction {
  /** Returns the trace that all attempts of the transaction share. */
  TransactionTrace getTrace();
}
