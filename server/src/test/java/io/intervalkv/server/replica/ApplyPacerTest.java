package io.intervalkv.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.RaftRole;
import io.intervalkv.transport.testing.ManualEventLoop;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ApplyPacerTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private long commitIndex = 1;
  private int resumeCount;
  private final ApplyPacer pacer = new ApplyPacer(loop, () -> commitIndex, () -> resumeCount++);

  @Test
  void admitsAFollowersEntryOnlyInTheIterationAfterItsSync() {
    assertThat(admitFollowerEntry(1, /* isLogDurable= */ false)).isFalse();
    loop.advanceTime(Duration.ofMillis(1));
    assertThat(resumeCount).isZero();

    assertThat(admitFollowerEntry(1, /* isLogDurable= */ true)).isFalse();
    loop.advanceTime(Duration.ZERO);

    assertThat(resumeCount).isOne();
    assertThat(admitFollowerEntry(1, /* isLogDurable= */ false)).isTrue();
    assertThat(admitFollowerEntry(2, /* isLogDurable= */ false)).isFalse();
  }

  @Test
  void admitsAnEntryAfterAWholeTickIfTheLogStalls() {
    pacer.tick();
    assertThat(admitFollowerEntry(1, /* isLogDurable= */ false)).isFalse();
    commitIndex = 2;
    pacer.tick();
    assertThat(admitFollowerEntry(1, /* isLogDurable= */ false)).isTrue();
    assertThat(admitFollowerEntry(2, /* isLogDurable= */ false)).isFalse();
  }

  @Test
  void delaysALeaderOnlyAfterAQuantum() {
    LogEntry entry = new LogEntry(1, 1, LogEntry.Type.COMMAND, new byte[1 << 20]);
    assertThat(pacer.admitEntry(entry, RaftRole.LEADER, /* isLogDurable= */ false)).isTrue();
    pacer.recordAppliedEntry(entry);
    assertThat(pacer.admitEntry(entry, RaftRole.LEADER, /* isLogDurable= */ true)).isFalse();

    loop.advanceTime(Duration.ZERO);

    assertThat(resumeCount).isOne();
    assertThat(pacer.admitEntry(entry, RaftRole.LEADER, /* isLogDurable= */ true)).isTrue();
  }

  private boolean admitFollowerEntry(long index, boolean isLogDurable) {
    return pacer.admitEntry(
        new LogEntry(index, 1, LogEntry.Type.COMMAND, new byte[0]),
        RaftRole.FOLLOWER,
        isLogDurable);
  }
}
