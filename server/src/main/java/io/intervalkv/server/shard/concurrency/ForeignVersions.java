package io.intervalkv.server.shard.concurrency;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * For each other shard, the highest commit version of this shard that it may have selected. A
 * version query covers an undecided vote only through its {@code lower} and its preferred version.
 * A higher commit version is the {@code lower} of another participant, so the query misses it if
 * that participant is silent.
 */
public final class ForeignVersions {
  /** The participants of the commits of earlier terms are unknown. */
  private final long inheritedVersion;

  private final Map<Integer, Long> versionsByShardId = new HashMap<>();

  public ForeignVersions(long inheritedVersion) {
    this.inheritedVersion = inheritedVersion;
  }

  /** Must precede the decision of the voted {@code attempt}. */
  void recordCommit(ShardAttempt attempt, long version) {
    if (version > attempt.computeCoveredVersion()) {
      for (int shardId : attempt.getParticipants()) {
        versionsByShardId.merge(shardId, version, Math::max);
      }
    }
  }

  /** Returns whether one of {@code shardIds} may have selected a version above {@code version}. */
  public boolean hasCommitAbove(long version, List<Integer> shardIds) {
    return inheritedVersion > version
        || shardIds.stream().anyMatch(id -> versionsByShardId.getOrDefault(id, 0L) > version);
  }
}
