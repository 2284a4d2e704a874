package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.transport.testing.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestPollerTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final RequestPoller poller = new RequestPoller(loop);

  @Test
  void pollsAtWholeIntervalsBeforeTheDeadline() {
    loop.addBusyTime(Duration.ofMillis(3));
    assertThat(listPollMicros(2600)).containsExactly(600, 1600, 2600);
    loop.addBusyTime(Duration.ofMillis(3));
    assertThat(listPollMicros(2100)).containsExactly(1100, 2100);
  }

  @Test
  void startsPollingOnlyAsEarlyAsThePreviousRoundWasBusy() {
    loop.addBusyTime(Duration.ofNanos(2_500_000));
    assertThat(listPollMicros(4000)).containsExactly(2000, 3000, 4000);
    assertThat(listPollMicros(4000)).containsExactly(3000, 4000);
  }

  @Test
  void ignoresAShortDeferral() {
    assertThat(listPollMicros(300)).isEmpty();
  }

  /** Runs an iteration only after a timer, like a loop without input. */
  private List<Integer> listPollMicros(int deferralMicros) {
    List<Integer> pollMicros = new ArrayList<>();
    poller.deferRequests(loop.getMonotonicNanos() + 1000L * deferralMicros);
    for (int micros = 1; micros <= 2 * deferralMicros; micros++) {
      long runCount = loop.getRunCount();
      loop.advanceTime(Duration.ofNanos(1000));
      if (loop.getRunCount() > runCount && poller.tryStartPoll()) {
        pollMicros.add(micros);
      }
    }
    assertThat(poller.isDeferring()).isFalse();
    return pollMicros;
  }
}
