package io.intervalkv.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HistoryNumbersTest {
  @Test
  void drawsAConfirmedTermAboveTwoOtherDraws() {
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 1000; count++) {
      long term = HistoryNumbers.drawFirstTerm(0, 1_900_000_000, random);
      long otherTerm =
          HistoryNumbers.drawFirstTerm(HistoryNumbers.drawFirstTerm(term, 0, random), 0, random);

      assertThat(HistoryNumbers.drawConfirmedTerm(term, random)).isGreaterThan(otherTerm);
    }
  }
}
