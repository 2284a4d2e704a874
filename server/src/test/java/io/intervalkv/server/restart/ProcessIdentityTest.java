package io.intervalkv.server.restart;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.raft.Admission;
import io.intervalkv.raft.Membership;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ProcessIdentityTest {
  private static final int ENDPOINT = 1;

  @Test
  void restartsOneOfTwoProcessesWithDifferentPrefixes() {
    assertOneRestart(1L << 48, 2L << 48);
  }

  @Test
  @ExpectedToFail(value = "equal prefixes break no tie", withExceptions = AssertionError.class)
  void restartsOneOfTwoProcessesWithEqualPrefixes() {
    assertOneRestart(1, 2);
  }

  private static void assertOneRestart(long firstToken, long secondToken) {
    assertThat(
            List.of(
                replaceProcess(firstToken, secondToken), replaceProcess(secondToken, firstToken)))
        .filteredOn(MutualReplacementException.class::isInstance)
        .hasSize(1);
  }

  private static RuntimeException replaceProcess(long token, long otherToken) {
    ProcessIdentity identity = new ProcessIdentity();
    identity.createToken(() -> token);
    List<Admission> admissions = List.of(new Admission(ENDPOINT, 1, otherToken, 1));
    Membership membership = new Membership(List.of(ENDPOINT), List.of(), 0, 0, 0, admissions);
    identity.recordPredecessor(ENDPOINT, membership);
    return identity.createReplacementException(ENDPOINT, 1, membership);
  }
}
