package io.intervalkv.bench.fault;

import io.intervalkv.bench.measurement.Timeline;
import io.intervalkv.localcluster.NodeProcess;
import java.io.IOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Imitates hosts that withhold the CPU from their machines. The nodes of one zone, and so one
 * replica of each shard, are stopped for 20% of the time, independently of each other.
 */
final class HostStalls {
  private static final int ZONE_COUNT = 3;
  private static final long ROLE_MILLIS = 15_000;
  private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** The mean time between two stalls, as a multiple of the mean stall. */
  private static final int GAP_FACTOR = 4;

  private record Signal(long dueNanos, long processId, boolean isStop) {}

  private final Writer shellInput;
  private final RandomGenerator random;

  private HostStalls(Writer shellInput, RandomGenerator random) {
    this.shellInput = shellInput;
    this.random = random;
  }

  /** Stalls nodes throughout the measured period, and selects the next zone every 15 s. */
  static void injectStalls(
      List<NodeProcess> nodes,
      Timeline timeline,
      RandomGenerator random,
      Consumer<String> eventConsumer)
      throws IOException, InterruptedException {
    // One shell sends all signals, because starting a process takes as long as a short stall.
    Process shell = new ProcessBuilder("sh").redirectError(Redirect.DISCARD).start();
    try (Writer shellInput = shell.outputWriter()) {
      HostStalls stalls = new HostStalls(shellInput, random);
      int zoneIndex = random.nextInt(Math.min(ZONE_COUNT, nodes.size()));
      for (long startMillis = timeline.getMeasurementStartMillis();
          startMillis < timeline.getEndMillis();
          startMillis += ROLE_MILLIS) {
        List<NodeProcess> stalledNodes = findNodes(nodes, zoneIndex++ % ZONE_COUNT);
        Timeline.sleepUntil(startMillis);
        eventConsumer.accept("began to stall " + stalledNodes);
        long endMillis = Math.min(startMillis + ROLE_MILLIS, timeline.getEndMillis());
        stalls.stallNodes(stalledNodes, Timeline.convertToNanoTime(endMillis));
      }
    }
    shell.waitFor();
  }

  private static List<NodeProcess> findNodes(List<NodeProcess> nodes, int zoneIndex) {
    return nodes.stream().filter(node -> (node.getNumber() - 1) % ZONE_COUNT == zoneIndex).toList();
  }

  /** Begins no stall after {@code endNanos}, and returns once all nodes run. */
  private void stallNodes(List<NodeProcess> nodes, long endNanos) throws IOException {
    Queue<Signal> signals = new PriorityQueue<>(Comparator.comparingLong(Signal::dueNanos));
    for (NodeProcess node : nodes) {
      node.findProcess()
          .ifPresent(process -> signals.add(new Signal(System.nanoTime(), process.pid(), false)));
    }
    for (Signal signal; (signal = signals.poll()) != null; ) {
      for (long delayNanos; (delayNanos = signal.dueNanos - System.nanoTime()) > 0; ) {
        LockSupport.parkNanos(delayNanos);
      }
      shellInput.write("kill -" + (signal.isStop ? "STOP " : "CONT ") + signal.processId + "\n");
      shellInput.flush();
      long stallNanos = random.nextLong(MIN_STALL_NANOS, MAX_STALL_NANOS);
      long dueNanos = System.nanoTime() + (signal.isStop ? stallNanos : GAP_FACTOR * stallNanos);
      if (signal.isStop || dueNanos < endNanos) {
        signals.add(new Signal(dueNanos, signal.processId, !signal.isStop));
      }
    }
  }
}
