package io.intervalkv.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.message.Request;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A row that the store delivers after its successor was evicted must not enter the row cache. */
class LateRowLoadTest {
  private static final byte[] FIRST = TaggedValues.encodeByteString(new byte[] {1});
  private static final byte[] SECOND = TaggedValues.encodeByteString(new byte[] {2});

  enum LoadKind {
    LEADER_READ,
    PREFETCH,
    PRELOAD
  }

  enum Role {
    LEADER,
    STANDBY,
    PLAIN_FOLLOWER
  }

  private final ShardHarness replica = new ShardHarness();

  /** More than the store looks up on the event loop. */
  private final List<Key> keys = Stream.generate(replica::createKey).limit(20).toList();

  static Stream<Arguments> listCases() {
    return Arrays.stream(LoadKind.values())
        .flatMap(kind -> Arrays.stream(Role.values()).map(role -> Arguments.of(kind, role)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void discardsRowThatWasOverwrittenDuringItsLoad(LoadKind kind, Role roleDuringWrite) {
    keys.forEach(key -> replica.commitWrite(key, FIRST));
    replica.changeLeader();
    replica.getStateMachine().setStandby(true);
    startLoadAndStopLeading(kind);
    assertThat(replica.deferredCallbacks).isNotEmpty();

    overwriteRow(roleDuringWrite);
    replica.flushStore();
    replica.evictRow(keys.getFirst());
    replica.runDeferredCallbacks();

    replica.startLeading();
    assertThat(replica.readLatest(keys.getFirst()).getResult().value()).isEqualTo(SECOND);
  }

  private void startLoadAndStopLeading(LoadKind kind) {
    replica.isDeferringCallbacks = true;
    if (kind == LoadKind.LEADER_READ) {
      replica.sendRequest(new Request.Read(0, Request.Read.LATEST, keys));
    }
    replica.stopLeading();
    if (kind == LoadKind.PREFETCH) {
      replica.getStateMachine().prefetchRows(keys);
    }
    replica.advanceMillis(kind == LoadKind.PRELOAD ? 3000 : 1);
    replica.isDeferringCallbacks = false;
  }

  private void overwriteRow(Role role) {
    if (role == Role.LEADER) {
      replica.startLeading();
      replica.commitWrite(keys.getFirst(), SECOND);
      replica.stopLeading();
      return;
    }
    ShardHarness otherReplica = new ShardHarness();
    otherReplica.stopLeading();
    otherReplica.replicateEntries(replica);
    otherReplica.startLeading();
    // Its first id would otherwise equal that of the first write.
    otherReplica.advanceMillis(1);
    otherReplica.commitWrite(keys.getFirst(), SECOND);
    replica.getStateMachine().setStandby(role == Role.STANDBY);
    replica.replicateEntries(otherReplica);
    replica.getStateMachine().setStandby(true);
  }
}
