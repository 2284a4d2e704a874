package io.intervalkv.bench.plot;

import io.intervalkv.bench.fault.FaultEvent;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The content of a report.
 *
 * @param startUnixMillis the start of the first second
 * @param summary preformatted text below the plot; may be empty
 */
public record RunPlot(
    String title,
    long startUnixMillis,
    List<PlotSecond> seconds,
    List<FaultEvent> events,
    String summary) {

  /** Adds {@code addedEvents}, and orders all events by time. */
  public RunPlot withEvents(List<FaultEvent> addedEvents) {
    return new RunPlot(
        title,
        startUnixMillis,
        seconds,
        Stream.concat(events.stream(), addedEvents.stream())
            .sorted(Comparator.comparingDouble(FaultEvent::seconds))
            .toList(),
        summary);
  }

  /** Omits the events outside the plotted period. */
  List<FaultEvent> findVisibleEvents() {
    return events.stream()
        .filter(event -> event.seconds() >= 0 && event.seconds() <= seconds.size())
        .toList();
  }
}
