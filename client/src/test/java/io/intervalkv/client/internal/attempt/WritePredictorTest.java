package io.intervalkv.client.internal.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.internal.attempt.WritePredictor.TransactionKind;
import io.intervalkv.client.internal.attempt.WritePredictor.WriteHistory;
import io.intervalkv.client.internal.read.BufferedWrite;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TransactionTag;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WritePredictorTest {
  private static final TransactionKind KIND =
      new TransactionKind(String.class, TransactionTag.NONE);

  private final WritePredictor predictor = new WritePredictor();

  @Test
  void keepsHistoryOnlyForKindWithRecentConflict() {
    assertThat(predictor.findHistory(KIND, 0)).isNull();
    WriteHistory history = predictor.recordConflict(KIND, 0);
    assertThat(predictor.findHistory(new TransactionKind(Long.class, TransactionTag.NONE), 0))
        .isNull();
    predictor.recordConflict(KIND, TimeUnit.SECONDS.toNanos(30));
    assertThat(predictor.findHistory(KIND, TimeUnit.SECONDS.toNanos(89))).isSameAs(history);
    assertThat(predictor.findHistory(KIND, TimeUnit.SECONDS.toNanos(90))).isNull();
  }

  @Test
  void predictsEachCallFromItsRecentWrites() {
    WriteHistory history = predictor.recordConflict(KIND, 0);
    history.recordAttempt(
        List.of(createEntry(0, false), createEntry(1, true), createEntry(99, true)));
    assertThat(history.isWriteLikely(0)).isFalse();
    assertThat(history.isWriteLikely(1)).isTrue();
    assertThat(history.isWriteLikely(50)).isTrue();
    for (int index = 0; index < 3; index++) {
      history.recordAttempt(List.of(createEntry(1, false), createEntry(KeyEntry.NO_CALL, true)));
    }
    assertThat(history.isWriteLikely(1)).isFalse();
  }

  private static KeyEntry createEntry(int callIndex, boolean isWritten) {
    KeyEntry entry = new KeyEntry(Key.of("key" + callIndex));
    entry.plainCallIndex = callIndex;
    entry.write = isWritten ? BufferedWrite.NONE.withOverwrite(null) : null;
    return entry;
  }
}
