package io.intervalkv.bench.measurement;

import java.util.List;
import java.util.stream.IntStream;

/**
 * What one client process measured, or the sum of several.
 *
 * @param seconds one window for each second of the measured period
 * @param use that of the whole process in that period
 */
public record ClientMeasurements(
    List<WindowStatistics> seconds, ClientResourceUse use, RequestDiagnostics diagnostics) {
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
        RequestDiagnostics.mergeDiagnostics(
            clients.stream().map(ClientMeasurements::diagnostics).toList()));
  }

  /** Adds the resource use of a process that runs no requests of its own. */
  public ClientMeasurements addUse(ClientResourceUse otherUse) {
    return new ClientMeasurements(seconds, use.addUse(otherUse), diagnostics);
  }
}
