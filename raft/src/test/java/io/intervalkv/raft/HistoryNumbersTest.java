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

  @Test
  void excludesTheLogsOfOthersThatHaveHeardAProvisionalTerm() {
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 1000; count++) {
      long confirmationTerm = HistoryNumbers.drawFirstTerm(0, 1_900_000_000, random);
      long term = HistoryNumbers.drawProvisionalTerm(confirmationTerm, 5, random);
      long establishedTerm = HistoryNumbers.getEstablishedTerm(term + 1);

      assertThat(HistoryNumbers.isLogExcluded(term, establishedTerm)).isFalse();
      assertThat(HistoryNumbers.isLogExcluded(5, term)).isFalse();
      long otherTerm = term;
      for (int drawCount = 0; drawCount < 31; drawCount++) {
        otherTerm = HistoryNumbers.drawOrdinaryTerm(otherTerm, random);
        assertThat(HistoryNumbers.isProvisional(otherTerm)).isFalse();
        assertThat(HistoryNumbers.isLogExcluded(5, otherTerm)).isFalse();
        assertThat(HistoryNumbers.isLogExcluded(otherTerm, establishedTerm)).isTrue();
      }
    }
  }

  @Test
  void excludesNoLogThatContinuesAProvisionalOne() {
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 1000; count++) {
      long term = HistoryNumbers.drawProvisionalTerm(5, 5, random);

      assertThat(HistoryNumbers.drawProvisionalTerm(term, term, random))
          .isGreaterThan(HistoryNumbers.getEstablishedTerm(term));
    }
  }
}
