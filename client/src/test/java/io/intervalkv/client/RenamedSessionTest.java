package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.access.OwnedIds;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.testing.ScriptedCluster.Call;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A session acts under the name of its proxy, which restarts with another one. */
@SuppressWarnings("FutureReturnValueIgnored") // The tests inspect the requests.
class RenamedSessionTest extends ScriptedSessionFixture {
  private static final long NEW_SEED = OwnedIds.computeSeed("proxy2");

  private Database session;

  @BeforeEach
  void connectUnderFirstName() {
    cluster.replyFormatVersion = FormatRange.VERSION_7;
    cluster.ownerSeed = OwnedIds.computeSeed("proxy1");
    session =
        getResult(
            Database.connectOnLoop(loop, cluster, cluster.getSeeds(), DatabaseOptions.DEFAULT));
    startCommit().sendReply(new Reply.StateReply(createVote(1)));
    loop.advanceMillis(2);
    cluster.ownerSeed = NEW_SEED;
  }

  @Test
  void usesTheNewNameForTheFirstCommitAfterAllConnectionsWereLost() {
    List.of(1, 2, 3).forEach(cluster::stopNode);
    cluster.refusalsByNodeId.clear();
    loop.advanceMillis(100);

    assertThat(hasNewName(startCommit())).isTrue();
  }

  @Test
  void usesTheNewNameAfterADeniedCommit() {
    Call denied = startCommit();
    assertThat(hasNewName(denied)).isFalse();
    denied.sendReply(new Reply.Failure(ErrorCode.PERMISSION_DENIED, "the id of another name"));
    loop.advanceMillis(2);

    assertThat(hasNewName(startCommit())).isTrue();
  }

  private Call startCommit() {
    Transaction transaction = session.beginTransaction();
    transaction.put(KEY_1, VALUE);
    transaction.commitAsync();
    loop.advanceMillis(2);
    return takeCall(Request.Prepare.class, 1);
  }

  private static boolean hasNewName(Call prepare) {
    return OwnedIds.isOwned(((Request.Prepare) prepare.getRequest()).id().nonce(), NEW_SEED);
  }
}
