package io.intervalkv.bench.workload;

/** Receives measurements of the attempts of one request. */
public interface AttemptObserver {
  AttemptObserver NONE = new AttemptObserver() {};

  /** Receives the duration of one commit call, whatever its result. */
  default void recordCommitCall(long durationNanos) {}

  /** Receives the reason of an attempt that the store aborted, in a read or in its commit. */
  default void recordAbort(String reason) {}
}
