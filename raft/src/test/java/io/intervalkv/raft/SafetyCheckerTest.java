package io.intervalkv.raft;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class SafetyCheckerTest {
  private final SafetyChecker checker = new SafetyChecker();

  @Test
  void rejectsTwoLeadersInOneTerm() {
    checker.checkElection(1, 1, 0);
    assertThatThrownBy(() -> checker.checkElection(2, 1, 0))
        .hasMessageContaining("second election");
  }

  @Test
  void rejectsLostAndDivergentCommits() {
    checker.checkAppliedEntry(createEntry(1, 1), 1, 0);
    assertThatThrownBy(() -> checker.checkElection(2, 2, 0))
        .hasMessageContaining("lacks committed");
    assertThatThrownBy(() -> checker.checkAppliedEntry(createEntry(1, 2), 2, 0))
        .hasMessageContaining("diverge");
  }

  @Test
  void rejectsDifferentPredecessors() {
    LogEntry entry = createEntry(2, 3);
    checker.checkLogMatching(createEntry(1, 1), entry);
    assertThatThrownBy(() -> checker.checkLogMatching(createEntry(1, 2), entry))
        .hasMessageContaining("two predecessors");
  }

  private static LogEntry createEntry(long index, long term) {
    return new LogEntry(index, term, LogEntry.Type.COMMAND, new byte[1]);
  }
}
