package io.intervalkv.bench.measurement;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * What one client process measured, or the sum of several.
 *
 * @param seconds one window for each second of the measured period
 * @param use that of the whole process in that period
 * @param failureCounts the number of failed requests for each cause
 * @param abortCounts the number of aborted attempts for each reason
 */
public record ClientMeasurements(
    List<WindowStatistics> seconds,
    ClientResourceUse use,
    Map<String, Long> failureCounts,
    Map<String, Long> abortCounts) {
  /** Adds the counts and the histograms of at least one process, second by second. */
  public static ClientMeasurements mergeMeasurements(List<ClientMeasurements> clients) {
    return new ClientMeasurements(
        IntStream.range(0, clients.getFirst().seconds.size())
            .mapToObj(
                index ->
                    WindowStatistics.mergeWindows(
                        clients.stream().map(client -> client.seconds.get(index)).toList()))
            .toList(),
        clients.stream()
            .map(ClientMeasurements::use)
            .reduce(ClientResourceUse.NONE, ClientResourceUse::addUse),
        sumCounts(clients, ClientMeasurements::failureCounts),
        sumCounts(clients, ClientMeasurements::abortCounts));
  }

  /** Adds the resource use of a process that runs no requests of its own. */
  public ClientMeasurements addUse(ClientResourceUse otherUse) {
    return new ClientMeasurements(seconds, use.addUse(otherUse), failureCounts, abortCounts);
  }

  private static Map<String, Long> sumCounts(
      List<ClientMeasurements> clients, Function<ClientMeasurements, Map<String, Long>> getter) {
    Map<String, Long> counts = new TreeMap<>();
    for (ClientMeasurements client : clients) {
      getter.apply(client).forEach((cause, count) -> counts.merge(cause, count, Long::sum));
    }
    return counts;
  }
}
