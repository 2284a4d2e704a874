package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.testing.ScriptedCluster.Call;
import java.util.List;
import org.junit.jupiter.api.Test;

class SnapshotTransactionTest extends ScriptedSessionFixture {
  @Test
  void keepsTheVersionOfItsFirstReads() {
    SnapshotTransaction snapshot =
        database.beginSnapshotTransaction(TransactionOptions.DEFAULT, SnapshotFreshness.FIRST_READ);
    var first = snapshot.getAllAsync(List.of(KEY_1, KEY_2));
    var second = snapshot.getAsync(OTHER_KEY_1);
    answerRead(1, createRead(10, 20));
    answerRead(2, createRead(30, 40));
    Call refused = takeCall(Request.Read.class, 1);
    assertThat(refused.getRequest()).isEqualTo(new Request.Read(30, 30, List.of(OTHER_KEY_1)));
    assertThat(answerRead(1, createRead(25, 30)).atVersion()).isEqualTo(30);
    refused.sendReply(new Reply.Failure(ErrorCode.SNAPSHOT_TOO_OLD, "collected"));
    assertThat(getResult(first)).map(value -> (int) value.orElseThrow()[0]).containsExactly(25, 30);
    assertThatThrownBy(() -> getResult(second)).hasCauseInstanceOf(SnapshotTooOldException.class);
    assertThat(snapshot.getVersion()).hasValue(30);
    assertThat(database.getSessionToken().version()).isEqualTo(30);
  }
}
