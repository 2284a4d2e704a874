package io.intervalkv.simulation.check;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.simulation.runtime.SimulationFailure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks that the vote for a write starts above each version that was promised to a read before its
 * prepare request was sent. A commit version is seldom near the start of its votes, so a check of
 * commits alone misses most lost read versions.
 */
final class PromiseChecker {
  private record Participant(AttemptId id, int shardId) {}

  private record RangePromise(ScanRange range, long version) {}

  /** The intent owner that each promise does not bind, by key and version. */
  private final Map<Key, NavigableMap<Long, Long>> exemptOwners = new HashMap<>();

  private final List<RangePromise> rangePromises = new ArrayList<>();
  private final Map<Participant, Long> promisedVersions = new HashMap<>();

  void addPromise(Key key, long version, long intentOwnerId) {
    exemptOwners
        .computeIfAbsent(key, _ -> new TreeMap<>())
        .merge(
            version,
            intentOwnerId,
            (first, second) -> first.equals(second) ? first : IntentClaim.NO_OWNER);
  }

  void addPromise(ScanRange range, long version) {
    rangePromises.add(new RangePromise(range, version));
  }

  void addPrepare(int shardId, Request.Prepare prepare) {
    promisedVersions.computeIfAbsent(
        new Participant(prepare.id(), shardId),
        _ ->
            prepare.accesses().stream()
                .filter(access -> access.isWrite() || access.add() != null)
                .mapToLong(access -> findPromisedVersion(access.key(), prepare.intentOwnerId()))
                .max()
                .orElse(0));
  }

  void verifyVote(AttemptId id, int shardId, ParticipantState.Vote vote) {
    long version = promisedVersions.getOrDefault(new Participant(id, shardId), 0L);
    if (vote.lower() <= version) {
      throw new SimulationFailure(
          "attempt %s got %s from shard %d, which had promised version %d to a read"
              .formatted(id, vote, shardId, version));
    }
  }

  private long findPromisedVersion(Key key, long intentOwnerId) {
    long version =
        exemptOwners
            .getOrDefault(key, Collections.emptyNavigableMap())
            .descendingMap()
            .entrySet()
            .stream()
            .filter(
                promise ->
                    intentOwnerId == IntentClaim.NO_OWNER || promise.getValue() != intentOwnerId)
            .mapToLong(Map.Entry::getKey)
            .findFirst()
            .orElse(0);
    for (RangePromise promise : rangePromises) {
      if (promise.version > version && promise.range.contains(key)) {
        version = promise.version;
      }
    }
    return version;
  }
}
