package io.intervalkv.simulation.workload;

/**
 * A call with an idempotency key whose exception claims that no earlier attempt commits.
 *
 * @param earlierAttemptCount the attempts up to this number began before the call
 * @param startVersion the session version before the call, which is below that of the fence
 * @param endVersion the session version after the call, which is not below that of the fence
 */
record FencedCall(
    IdempotentRequest request, long earlierAttemptCount, long startVersion, long endVersion) {
  /** A commit is permitted only if its row expired before the fence, or the fence before it. */
  boolean excludesCommit(
      IdempotentRequest other, long attemptNumber, long commitVersion, long retentionMicros) {
    return other.nameIndex() == request.nameIndex()
        && attemptNumber <= earlierAttemptCount
        && commitVersion > endVersion - retentionMicros
        && commitVersion < startVersion + retentionMicros;
  }
}
