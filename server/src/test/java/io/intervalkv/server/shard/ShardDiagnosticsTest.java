package io.intervalkv.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.UndecidedVote;
import io.intervalkv.server.metrics.TransactionMetrics;
import io.intervalkv.transport.diagnostics.Blocker;
import io.intervalkv.transport.diagnostics.Phase;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardDiagnosticsTest {
  private static final byte[] VALUE = TaggedValues.encodeByteString(new byte[] {1});

  private final ShardHarness shard = new ShardHarness();
  private final Key key = shard.createKey();
  private final KeyAccess write = ShardHarness.createWrite(key, VALUE);

  @Test
  void listsUndecidedVotesByAgeWithoutResolvingThem() {
    AttemptId id = shard.createHomeId();
    long version = shard.sendPrepare(id, write).getVote().lower();
    shard.advanceMillis(200);
    for (int index = 0; index < 120; index++) {
      shard.sendPrepare(shard.createHomeId(), ShardHarness.createWrite(shard.createKey(), VALUE));
    }

    UndecidedVote expected =
        new UndecidedVote(id, TransactionTag.NONE, 200, List.of(1, 2), List.of(key), 0, false);
    assertThat(listVotes(100).votes()).containsExactly(expected);
    assertThat(listVotes(0).votes()).hasSize(100).startsWith(expected);
    assertThat(listVotes(0).omittedCount()).isEqualTo(21);
    shard.advanceMillis(50);
    assertThat(shard.sentRequests).isEmpty();

    shard.sendDecision(id, new ParticipantState.Committed(version));
    assertThat(listVotes(100).votes()).isEmpty();
    assertThat(shard.slowLines)
        .containsExactly(
            "Slow decision: duration_ms=250 phase=decision_wait phase_ms=250 shard=1 id="
                + id.formatWithCluster(1));
  }

  @Test
  void namesTheBlockerOfAPrepareAndCountsOutcomesOnlyAtHome() {
    AttemptId holderId = shard.createForeignId();
    long version = shard.sendPrepare(holderId, write).getVote().lower();
    ShardHarness.Call waiter = shard.sendPrepare(shard.createHomeId(), write);
    shard.advanceMillis(50);
    shard.sendDecision(holderId, new ParticipantState.Committed(version));
    shard.commitWrite(key, VALUE);

    assertThat(waiter.blockersByPhase)
        .containsEntry(Phase.KEY_WAIT, new Blocker(key, holderId, TransactionTag.NONE));
    TransactionMetrics metrics = shard.diagnostics.metrics();
    assertThat(metrics.getCommitCount()).isEqualTo(1);
    assertThat(metrics.getAbortCount()).isEqualTo(1);
    assertThat(metrics.getRejectionCount(AbortReason.WRITE_CONFLICT)).isEqualTo(1);
    assertThat(Arrays.stream(metrics.decisions.getCounts()).sum()).isEqualTo(2);
  }

  @Test
  void namesTheHolderOfAnIntent() {
    TransactionTag tag = TransactionTag.of("holder");
    IntentClaim claim = shard.createClaim(false, 1000);
    shard.sendRequest(new Request.Read(0, Request.Read.LATEST, List.of(key), claim, 1, tag));
    shard.isCommitting = false;
    ShardHarness.Call waiter = shard.readForUpdate(shard.createClaim(false, 1000), key);
    shard.sendRequest(new Request.UpdateIntents(claim.ownerId(), true));
    shard.resumeCommitting();

    assertThat(waiter.blockersByPhase)
        .containsEntry(Phase.INTENT_WAIT, new Blocker(key, null, tag))
        .containsKey(Phase.REPLICATION);
  }

  private Reply.UndecidedReply listVotes(long minAgeMillis) {
    return (Reply.UndecidedReply) shard.sendRequest(new Request.ListUndecided(minAgeMillis)).reply;
  }
}
