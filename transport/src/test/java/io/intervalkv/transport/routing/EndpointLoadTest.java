package io.intervalkv.transport.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.flow.Priorities;
import io.intervalkv.protocol.flow.ThresholdSource;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.ReplyFrame;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EndpointLoadTest {
  private static final long START_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long END_NANOS = START_NANOS + TimeUnit.MILLISECONDS.toNanos(100);

  private final EndpointLoad successor = new EndpointLoad();

  @BeforeEach
  void inheritThreshold() {
    EndpointLoad predecessor = new EndpointLoad();
    predecessor.recordReply(createReply(8 * Priorities.SCALE), START_NANOS);
    successor.inheritThreshold(predecessor, START_NANOS);
  }

  @Test
  void keepsInheritedThresholdOfSilentSuccessor() {
    assertThat(successor.getAdmissionThreshold(END_NANOS)).isGreaterThan(7 * Priorities.SCALE);
  }

  @Test
  void lowersInheritedThresholdOfSuccessorThatReportsNoOverload() {
    for (long nowNanos = START_NANOS; nowNanos <= END_NANOS; nowNanos += 5_000_000) {
      successor.recordReply(createReply(0), nowNanos);
    }

    assertThat(successor.getAdmissionThreshold(END_NANOS)).isLessThan(5 * Priorities.SCALE);
  }

  @Test
  void inheritsNoThresholdOfStalledPredecessor() {
    EndpointLoad predecessor = new EndpointLoad();
    int threshold = ThresholdSource.STALL.markThreshold(8 * Priorities.SCALE);
    predecessor.recordReply(createReply(threshold), START_NANOS);
    EndpointLoad other = new EndpointLoad();

    other.inheritThreshold(predecessor, START_NANOS);

    assertThat(other.getAdmissionThreshold(START_NANOS)).isZero();
  }

  private static ReplyFrame createReply(int admissionThreshold) {
    return new ReplyFrame(1, 1, 0, 1, 3, admissionThreshold, false, new Reply.ReadReply(List.of()));
  }
}
