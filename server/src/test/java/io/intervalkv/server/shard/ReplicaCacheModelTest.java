package io.intervalkv.server.shard;

import static io.intervalkv.server.shard.ShardHarness.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.CounterAdd;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.message.KeyAccess;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two replicas lead in turn, and keep their row caches while they follow. Each read must return the
 * latest write, despite lost decisions, evictions and late results of the store.
 */
class ReplicaCacheModelTest {
  private ShardHarness leader = new ShardHarness();
  private ShardHarness follower = new ShardHarness();
  private final List<Key> keys = Stream.generate(leader::createKey).limit(4).toList();
  private final Map<Key, byte[]> expectedValues = new HashMap<>();
  private SplittableRandom random;

  static IntStream listSeeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void readsLatestWriteAfterEachChangeOfLeader(int seed) {
    random = new SplittableRandom(seed);
    follower.stopLeading();
    for (int stepIndex = 0; stepIndex < 500; stepIndex++) {
      ShardHarness replica = random.nextBoolean() ? leader : follower;
      switch (random.nextInt(12)) {
        case 0, 1 -> commitModification(/* losesDecision= */ false);
        case 2 -> commitModification(/* losesDecision= */ true);
        case 3 -> swapRoles();
        case 4 -> follower.replicateEntries(leader);
        case 5 -> replica.getStateMachine().setStandby(random.nextInt(4) > 0);
        case 6 -> follower.getStateMachine().prefetchRows(keys);
        case 7 -> replica.evictRow(drawKey());
        case 8 -> replica.runDeferredCallbacks();
        // Starts a preload, or passes the retention period of tombstones.
        case 9 -> advanceMillis(random.nextInt(10) == 0 ? 45_000 : 2100);
        default -> verifyRead(drawKey());
      }
      advanceMillis(1);
    }
    keys.forEach(this::verifyRead);
  }

  private void commitModification(boolean losesDecision) {
    AttemptId id = leader.createHomeId();
    long lower = leader.sendPrepare(id, drawModification(drawKey())).getVote().lower();
    Committed decision = new Committed(Math.max(lower, leader.getClusterMicros()));
    if (losesDecision) {
      leader.isCommitting = false;
      leader.sendDecision(id, decision);
      swapRoles();
    }
    leader.sendDecision(id, decision);
  }

  /** Also updates {@link #expectedValues}. */
  private KeyAccess drawModification(Key key) {
    byte[] oldValue = expectedValues.get(key);
    if (oldValue != null && TaggedValues.isCounter(oldValue) && random.nextBoolean()) {
      expectedValues.put(key, TaggedValues.encodeCounter(TaggedValues.decodeCounter(oldValue) + 1));
      return new KeyAccess(key, new CounterAdd(1, 0, Long.MAX_VALUE));
    }
    byte[] bytes = new byte[random.nextInt(4) == 0 ? leader.settings.maxCachedValueBytes() : 20];
    random.nextBytes(bytes);
    byte[] value =
        switch (random.nextInt(4)) {
          case 0 -> null;
          case 1 -> TaggedValues.encodeCounter(random.nextInt(1_000_000));
          default -> TaggedValues.encodeByteString(bytes);
        };
    expectedValues.put(key, value);
    return createWrite(key, value);
  }

  private void swapRoles() {
    leader.isDeferringCallbacks = true;
    // After a cache miss, this read outlives its term.
    leader.readLatest(drawKey());
    leader.stopLeading();
    ShardHarness successor = follower;
    successor.replicateEntries(leader);
    follower = leader;
    leader = successor;
    leader.isDeferringCallbacks = false;
    leader.startLeading();
  }

  private void advanceMillis(long millis) {
    leader.advanceMillis(millis);
    follower.advanceMillis(millis);
  }

  private void verifyRead(Key key) {
    assertThat(leader.readLatest(key).getResult().value()).isEqualTo(expectedValues.get(key));
  }

  private Key drawKey() {
    return keys.get(random.nextInt(keys.size()));
  }
}
