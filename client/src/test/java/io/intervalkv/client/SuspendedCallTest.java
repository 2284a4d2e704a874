package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.message.ReadResult;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SuspendedCallTest extends ScriptedSessionFixture {
  private long suspensionMicros;

  /** Only the cluster time shows the suspension, between the call's read and its commit. */
  @Test
  void sendsNoCommitOfAnIdempotentCallThatMayHaveOutlivedAFence() {
    cluster.script =
        call -> {
          if (call.getRequest() instanceof Request.Read read) {
            ReadResult absent =
                new ReadResult(null, 0, 0, loop.getWallClockMicros() + suspensionMicros);
            call.sendReply(new Reply.ReadReply(Collections.nCopies(read.keys().size(), absent)));
          }
        };
    CompletableFuture<String> bodyResult = new CompletableFuture<>();
    var result =
        database.runTransactionAsync(
            TransactionOptions.DEFAULT.withIdempotencyKey("scope", "name", VALUE),
            ResultCodec.STRING,
            transaction -> bodyResult);
    loop.advanceMillis(10);
    assertThat(bodyResult.getNumberOfDependents()).isPositive();

    suspensionMicros = TimeUnit.MINUTES.toMicros(13);
    List.of(1, 2, 3)
        .forEach(nodeId -> cluster.clockOffsetMicrosByNodeId.put(nodeId, suspensionMicros));
    assertThat(getResult(database.beginTransaction().getAsync(KEY_1))).isEmpty();
    bodyResult.complete("booked");
    loop.advanceMillis(500);

    assertThat(cluster.getCalls(Request.Prepare.class)).isEmpty();
    assertThatThrownBy(() -> getResult(result)).hasCauseInstanceOf(UnsettledRequestException.class);
  }
}
