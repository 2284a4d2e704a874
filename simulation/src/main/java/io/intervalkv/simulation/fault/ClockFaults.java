package io.intervalkv.simulation.fault;

import static io.intervalkv.simulation.runtime.Draws.drawLogUniform;

import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.runtime.Machine;
import io.intervalkv.simulation.runtime.Trace;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Sets the wall clocks of machines forward and backward. */
final class ClockFaults {
  private static final long SMALL_JUMP_MICROS = TimeUnit.SECONDS.toMicros(1);
  private static final long LARGE_JUMP_MICROS = TimeUnit.HOURS.toMicros(8);
  private static final long MAX_FORWARD_JUMP_MICROS = TimeUnit.DAYS.toMicros(36_500);

  private final Trace trace;
  private final RandomGenerator random;
  private final RepairScheduler repairs;
  private @Nullable Machine machineWithWrongClock;

  ClockFaults(Trace trace, RandomGenerator random, RepairScheduler repairs) {
    this.trace = trace;
    this.random = random;
    this.repairs = repairs;
  }

  void injectSmallJump(SimulatedNode node) {
    if (!node.getMachine().equals(machineWithWrongClock)) {
      node.getMachine()
          .setClockOffsetMicros(drawClockOffsetMicros(SMALL_JUMP_MICROS / 50, SMALL_JUMP_MICROS));
    }
  }

  /** If the metadata shard has these clocks for long enough, the cluster time jumps too. */
  void injectForwardJump(List<SimulatedNode> nodes, Duration duration) {
    long offsetMicros = drawLogUniform(random, SMALL_JUMP_MICROS, MAX_FORWARD_JUMP_MICROS);
    trace.printLine(() -> "clock offset " + offsetMicros + " microseconds");
    for (SimulatedNode node : nodes) {
      Machine machine = node.getMachine();
      machine.setClockOffsetMicros(offsetMicros);
      repairs.scheduleRepair(duration, () -> machine.setClockOffsetMicros(0));
    }
  }

  /** Moves one clock at a time, which the cluster time must ignore. */
  void injectLargeJump(Machine machine, Duration duration) {
    if (machineWithWrongClock == null) {
      machineWithWrongClock = machine;
      machine.setClockOffsetMicros(drawClockOffsetMicros(SMALL_JUMP_MICROS, LARGE_JUMP_MICROS));
      repairs.scheduleRepair(
          duration,
          () -> {
            machine.setClockOffsetMicros(0);
            machineWithWrongClock = null;
          });
    }
  }

  private long drawClockOffsetMicros(long minMicros, long maxMicros) {
    long offsetMicros =
        (random.nextBoolean() ? 1 : -1) * drawLogUniform(random, minMicros, maxMicros);
    trace.printLine(() -> "clock offset " + offsetMicros + " microseconds");
    return offsetMicros;
  }
}
