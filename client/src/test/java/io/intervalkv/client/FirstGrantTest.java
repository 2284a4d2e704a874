package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.access.AccessLevel;
import io.intervalkv.protocol.access.AccessList;
import io.intervalkv.protocol.access.OwnedIds;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.FormatState;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.testing.ScriptedCluster.Call;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A session opens on nodes of format 6, which send no seed, and later gets its first grant. */
@SuppressWarnings("FutureReturnValueIgnored") // The tests inspect the requests.
class FirstGrantTest extends ScriptedSessionFixture {
  private static final long SEED = OwnedIds.computeSeed("booking");

  private Database session;

  @BeforeEach
  void connectBeforeUpgrade() {
    session =
        getResult(
            Database.connectOnLoop(loop, cluster, cluster.getSeeds(), DatabaseOptions.DEFAULT));
    cluster.replyFormatVersion = FormatRange.VERSION_7;
    cluster.ownerSeed = SEED;
  }

  @Test
  void ownsTheFirstCommitAfterAGrantThatArrivedWhileIdle() {
    ClusterMap map = cluster.map;
    cluster.map =
        new ClusterMap(
            map.getClusterId(),
            map.getEpoch() + 1,
            map.getLastNodeId(),
            map.getRemovedAddresses(),
            map.getNodes(),
            map.getMetadataShard(),
            map.getDataShards(),
            new FormatState(FormatRange.VERSION_7),
            AccessList.EMPTY.withGrant("booking", "default", AccessLevel.WRITE),
            /* isRestoreRequired= */ false);
    loop.advanceMillis(70_000);

    Transaction transaction = session.beginTransaction();
    transaction.getAsync(KEY_1);
    loop.advanceMillis(2);
    answerRead(1, createRead(1, 1));
    loop.advanceMillis(2);

    // A gateway asks for the id here, which cannot wait for a fetch of the seed.
    transaction.getId();
    assertThat(isOwned(startCommit(transaction))).isTrue();
  }

  @Test
  void ownsTheCommitAfterADeniedOne() {
    Call denied = startCommit(session.beginTransaction());
    assertThat(isOwned(denied)).isFalse();
    denied.sendReply(new Reply.Failure(ErrorCode.PERMISSION_DENIED, "the id of another name"));
    loop.advanceMillis(2);

    assertThat(isOwned(startCommit(session.beginTransaction()))).isTrue();
  }

  private Call startCommit(Transaction transaction) {
    transaction.put(KEY_1, VALUE);
    transaction.commitAsync();
    loop.advanceMillis(2);
    return takeCall(Request.Prepare.class, 1);
  }

  private static boolean isOwned(Call prepare) {
    return OwnedIds.isOwned(((Request.Prepare) prepare.getRequest()).id().nonce(), SEED);
  }
}
