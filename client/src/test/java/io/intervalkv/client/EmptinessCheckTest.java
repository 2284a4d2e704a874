package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.tooling.ToolAccess;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RestoreRecord;
import io.intervalkv.transport.testing.ScriptedCluster.Call;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EmptinessCheckTest extends ScriptedSessionFixture {
  private static final long VERSION = 100;
  private static final Duration PAGE_DELAY = Duration.ofMillis(200);
  private static final Duration SEARCH_DURATION = Duration.ofMinutes(25);

  private final Map<Integer, Long> pinExpiryMicrosByShardId = new HashMap<>();
  private final long endMicros = loop.getWallClockMicros() + SEARCH_DURATION.toNanos() / 1000;
  private long unpinnedPageCount;

  @Test
  void keepsItsPinDuringALongSearch() {
    cluster.script = this::answerCall;

    CompletableFuture<RestoreRecord> check =
        ToolAccess.getAccess(database).createRestoreRun().checkCluster("backup", false);
    loop.advanceTime(SEARCH_DURATION.minusSeconds(1));
    assertThat(check).isNotDone();
    loop.advanceMillis(10_000);

    assertThat(check).isCompleted();
    assertThat(unpinnedPageCount).isZero();
  }

  private void answerCall(Call call) {
    long nowMicros = loop.getWallClockMicros();
    if (call.getRequest() instanceof Request.Pin pin) {
      pinExpiryMicrosByShardId.put(call.getShardId(), nowMicros + pin.durationMicros());
      call.sendReply(new Reply.PinReply(VERSION));
    } else if (call.getRequest() instanceof Request.Enumerate) {
      unpinnedPageCount += nowMicros > pinExpiryMicrosByShardId.get(call.getShardId()) ? 1 : 0;
      var lastKey = nowMicros > endMicros ? null : call.getShardId() == 1 ? KEY_1 : KEY_2;
      loop.schedule(
          PAGE_DELAY.toNanos(),
          () -> call.sendReply(new Reply.ScanReply(List.of(), lastKey, 0, VERSION)));
    } else {
      call.sendReply(new Reply.RestoreReply(RestoreRecord.INITIAL));
    }
  }
}
