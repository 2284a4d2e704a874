package io.intervalkv.server.restart;

import io.intervalkv.raft.Admission;
import io.intervalkv.raft.Membership;
import io.intervalkv.server.formation.NodeReplacedException;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * Breaks the tie between two processes of one node that replace each other in different shards.
 * Both stop voting in any case: this only decides whether one starts again. Thread-safe.
 */
public final class ProcessIdentity {
  /** The bits of a token above these are its prefix, which is equal within a process. */
  private static final int REPLICA_BIT_COUNT = 48;

  private static final long NO_PREFIX = -1;

  private final AtomicLong prefix = new AtomicLong(NO_PREFIX);
  private final Set<Long> predecessorPrefixes = ConcurrentHashMap.newKeySet();

  /** Returns the recovery token for a new replica. */
  public long createToken(RandomGenerator random) {
    long bits = random.nextLong();
    prefix.compareAndSet(NO_PREFIX, getPrefix(bits));
    return (prefix.get() << REPLICA_BIT_COUNT) | (bits & ((1L << REPLICA_BIT_COUNT) - 1));
  }

  /** Records the process whose vote the recovering replica at {@code endpoint} is about to take. */
  public void recordPredecessor(int endpoint, Membership membership) {
    Admission admission = membership.findAdmission(endpoint);
    if (admission != null) {
      predecessorPrefixes.add(getPrefix(admission.token()));
    }
  }

  /** Returns the exception that stops this process, whose successor {@code membership} admits. */
  public RuntimeException createReplacementException(
      int endpoint, int shardId, Membership membership) {
    long successorPrefix =
        getPrefix(Objects.requireNonNull(membership.findAdmission(endpoint)).token());
    return (predecessorPrefixes.contains(successorPrefix) && prefix.get() > successorPrefix)
        ? new MutualReplacementException(shardId)
        : new NodeReplacedException(endpoint, shardId);
  }

  private static long getPrefix(long token) {
    return token >>> REPLICA_BIT_COUNT;
  }
}
