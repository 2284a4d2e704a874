package io.intervalkv.simulation.check;

import io.intervalkv.protocol.runtime.ScopedEventLoop;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.runtime.SimulatedProcess;
import io.intervalkv.simulation.runtime.SimulationFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Checks that no timer, connection or field keeps an ended owner in the heap. An owner, such as a
 * leader's term, has ended once its {@link ScopedEventLoop} is closed.
 */
public final class LeakChecker {
  /** Exceeds the timeouts of the requests that an owner may have sent before its end. */
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private LeakChecker() {}

  /**
   * Runs {@code cluster} until the owners that have ended by now are unreachable.
   *
   * @throws SimulationFailure with the path to one that is still reachable after the timeout
   */
  public static void waitForRelease(SimulatedCluster cluster) {
    long deadlineNanos = cluster.getScheduler().getNowNanos() + RELEASE_TIMEOUT.toNanos();
    Map<ScopedEventLoop, String> leaks = findEndedOwners(cluster);
    while (!leaks.isEmpty()) {
      if (cluster.getScheduler().getNowNanos() >= deadlineNanos) {
        throw new SimulationFailure(
            "%d ended owners are still reachable after %d s: %s"
                .formatted(
                    leaks.size(),
                    RELEASE_TIMEOUT.toSeconds(),
                    leaks.values().stream().min(Comparator.naturalOrder()).orElseThrow()));
      }
      cluster.getScheduler().advanceTime(CHECK_INTERVAL);
      leaks.keySet().retainAll(findEndedOwners(cluster).keySet());
    }
  }

  /** Returns a description of the references to each closed scope that a process can reach. */
  private static Map<ScopedEventLoop, String> findEndedOwners(SimulatedCluster cluster) {
    Map<ScopedEventLoop, String> descriptions = new HashMap<>();
    for (SimulatedProcess process : listProcesses(cluster)) {
      List<Object> roots = new ArrayList<>(process.listRoots());
      roots.addAll(cluster.getNetwork().listConnectionListeners(process));
      ObjectGraph graph = new ObjectGraph(roots);
      graph
          .streamInstances(ScopedEventLoop.class)
          .filter(ScopedEventLoop::isClosed)
          .forEach(
              scope ->
                  descriptions.put(
                      scope,
                      "%s retains %s through %s"
                          .formatted(process.getMachine(), scope, graph.describePath(scope))));
    }
    return descriptions;
  }

  private static List<SimulatedProcess> listProcesses(SimulatedCluster cluster) {
    return Stream.concat(
            cluster.getNodes().stream().flatMap(node -> node.getLoops().stream().limit(1)),
            cluster.getRunningClients().stream().map(client -> client.getLoop()))
        .map(loop -> loop.getProcess())
        .toList();
  }
}
