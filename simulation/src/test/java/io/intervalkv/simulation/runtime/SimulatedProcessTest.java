package io.intervalkv.simulation.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulatedProcessTest {
  private final Scheduler scheduler = new Scheduler(1, new Trace(null));
  private final SimulatedProcess process = new SimulatedProcess(new Machine("node1", scheduler), 1);
  private final SimulatedEventLoop loop = process.getLoops().getFirst();
  private final List<String> events = new ArrayList<>();

  @Test
  void defersTasksDuringPauseAndHonorsCancellation() {
    process.pause(Duration.ofSeconds(1));
    loop.execute(() -> events.add("task"));
    loop.schedule(1000, () -> events.add("timer"));
    EventLoop.Timer cancelledTimer = loop.schedule(2000, () -> events.add("cancelled timer"));
    scheduler.advanceTime(Duration.ofMillis(999));
    assertThat(events).isEmpty();
    cancelledTimer.cancel();
    scheduler.advanceTime(Duration.ofMillis(2));
    assertThat(events).containsExactly("task", "timer");
  }

  @Test
  void stopsBetweenEffectAndCallback() {
    process.getMachine().setDiskLatencyNanos(100_000_000);
    new SimulatedExecutor(loop).submit(() -> events.add("effect"), _ -> events.add("callback"));
    scheduler.runUntil(() -> !events.isEmpty(), Duration.ofSeconds(1), () -> "the effect");
    process.stop();
    scheduler.advanceTime(Duration.ofSeconds(1));
    assertThat(events).containsExactly("effect");
  }

  @Test
  void failsRunOnException() {
    loop.execute(
        () -> {
          throw new InvariantViolationError("broken");
        });
    assertThatThrownBy(() -> scheduler.advanceTime(Duration.ofSeconds(1)))
        .isInstanceOf(SimulationFailure.class)
        .hasMessageContainingAll("node1", "broken");
  }

  @Test
  void failsRunOnTimeout() {
    assertThatThrownBy(
            () -> scheduler.runUntil(() -> false, Duration.ofSeconds(1), () -> "a leader"))
        .hasMessageContaining("waiting for a leader");
  }
}
