package io.intervalkv.transport.diagnostics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.transport.testing.ManualEventLoop;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SlowLogTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<String> lines = new ArrayList<>();
  private final SlowLog log = new SlowLog(loop, SlowLog.DEFAULT_THRESHOLD, lines::add);

  @Test
  void limitsTheRateAndCountsTheSuppressedLines() {
    for (int index = 0; index < 1000; index++) {
      addEntry(TransactionTag.NONE, Key.of("a"));
    }
    assertThat(lines).hasSize(10);
    loop.advanceMillis(1000);
    addEntry(TransactionTag.NONE, Key.of("a"));
    addEntry(TransactionTag.NONE, Key.of("a"));
    assertThat(lines)
        .hasSize(11)
        .endsWith(
            "Slow read: duration_ms=200 phase=key_wait phase_ms=150 shard=7 key=\"a\" suppressed=990");
    assertThat(log.getEntryCount()).isEqualTo(1002);
    log.addEntry(
        1, new SlowLog.Entry("read", 0, Phase.STORAGE, 0, 7, null, TransactionTag.NONE, null));
    assertThat(lines).as("each phase has its own limit").hasSize(12);
  }

  @Test
  void leavesTheLoggerOfADeferredLogToItsExecutor() {
    List<Runnable> tasks = new ArrayList<>();

    SlowLog.createDeferredLog(loop, SlowLog.DEFAULT_THRESHOLD, tasks::add)
        .addEntry(
            1, new SlowLog.Entry("read", 0, Phase.STORAGE, 0, 7, null, TransactionTag.NONE, null));

    assertThat(tasks).hasSize(1);
  }

  @Test
  void keepsRandomKeysAndTagsInsideTheirQuotes() {
    Random random = new Random(1);
    for (int index = 0; index < 1000; index++) {
      byte[] partition = new byte[random.nextInt(60)];
      byte[] sort = new byte[random.nextInt(4000) >> random.nextInt(12)];
      byte[] tag = new byte[random.nextInt(20)];
      List.of(partition, sort, tag).forEach(random::nextBytes);
      loop.advanceMillis(1000);
      addEntry(
          TransactionTag.of(new String(tag, StandardCharsets.ISO_8859_1)), Key.of(partition, sort));
      assertThat(lines.get(index)).hasSizeLessThan(400).matches("[ -~]+").doesNotContain("\\\"");
      assertThat(lines.get(index).replaceAll("\"[^\"]*\"", "Q"))
          .matches(".* shard=7( tag=Q)? key=Q(/Q?)?(\\.\\.\\.\\p{XDigit}{8})?");
    }
  }

  @Test
  void refusesALongTag() {
    assertThatThrownBy(() -> TransactionTag.of("é".repeat(33)))
        .hasMessageContaining("tag size")
        .hasMessageContaining("64");
  }

  private void addEntry(TransactionTag tag, Key key) {
    log.addEntry(
        1,
        new SlowLog.Entry(
            "read",
            200_000_000,
            Phase.KEY_WAIT,
            150_000_000,
            7,
            null,
            tag,
            new Blocker(key, null, TransactionTag.NONE)));
  }
}
