package io.intervalkv.bench.plot;

import io.intervalkv.bench.fault.FaultEvent;
import java.text.NumberFormat;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;

/** Draws throughput, latency and aborts on one time axis, with a numbered line at each event. */
public final class SvgPlot {
  private static final int WIDTH = 960;
  private static final int LEFT = 72;
  private static final int PLOT_WIDTH = WIDTH - LEFT - 24;
  private static final int FIRST_PANEL_TOP = 88;
  private static final int PANEL_HEIGHT = 150;
  private static final int PANEL_PITCH = PANEL_HEIGHT + 48;
  private static final int BOTTOM = FIRST_PANEL_TOP + 2 * PANEL_PITCH + PANEL_HEIGHT;
  private static final int LINE_HEIGHT = 18;
  private static final int LEGEND_PITCH = 140;

  // From the Okabe-Ito palette, which readers with a color vision deficiency can distinguish.
  private static final String BLUE = "#0072b2";
  private static final String GREEN = "#009e73";
  private static final String ORANGE = "#e69f00";
  private static final String RED = "#d55e00";

  private static final double COMMIT_P99_LIMIT_MILLIS = 50;
  private static final double ABORT_LIMIT_PERCENT = 5;

  private record Series(String name, String color, ToDoubleFunction<PlotSecond> quantity) {}

  private final RunPlot plot;
  private final boolean hasTooltips;
  private final StringBuilder svg = new StringBuilder();

  private SvgPlot(RunPlot plot, boolean hasTooltips) {
    this.plot = plot;
    this.hasTooltips = hasTooltips;
  }

  /** Returns an {@code svg} element that refers to no other resource. */
  public static String formatPlot(RunPlot plot, boolean hasTooltips) {
    return new SvgPlot(plot, hasTooltips).drawDocument();
  }

  private String drawDocument() {
    List<FaultEvent> events = plot.findVisibleEvents();
    int height = BOTTOM + 56 + LINE_HEIGHT * events.size();
    appendLine(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' role='img'"
            + " font-family='sans-serif' font-size='12' fill='#222'>",
        WIDTH, height);
    appendLine("<rect width='%d' height='%d' fill='#fff'/>", WIDTH, height);
    drawText(LEFT, 24, "font-size='16' font-weight='bold'", plot.title());
    drawThroughput();
    drawLatency();
    drawAborts();
    drawTimeAxis();
    for (int index = 0; index < events.size(); index++) {
      drawEvent(index + 1, events.get(index));
    }
    if (hasTooltips) {
      drawTooltips();
    }
    return svg.append("</svg>\n").toString();
  }

  private void drawThroughput() {
    List<Series> series = List.of(new Series("committed", BLUE, PlotSecond::committedCount));
    drawPanel(0, "Transactions per second", series, createLinearAxis(series, 1));
  }

  private void drawLatency() {
    List<Series> series =
        List.of(
            new Series("end-to-end p99", ORANGE, PlotSecond::endToEndP99Millis),
            new Series("commit p99", BLUE, PlotSecond::commitP99Millis),
            new Series("commit p50", GREEN, PlotSecond::commitP50Millis));
    DoubleSummaryStatistics range =
        listValues(series).filter(value -> value > 0).summaryStatistics();
    range.accept(COMMIT_P99_LIMIT_MILLIS);
    Axis axis = Axis.createLogarithmic(range.getMin(), range.getMax());
    drawPanel(1, "Latency in ms", series, axis);
    drawLimit(computeY(1, axis, COMMIT_P99_LIMIT_MILLIS), "commit p99 limit");
  }

  private void drawAborts() {
    List<Series> series =
        List.of(
            new Series("aborted attempts", BLUE, PlotSecond::computeAbortPercent),
            new Series("failed requests", RED, PlotSecond::computeFailurePercent));
    Axis axis = createLinearAxis(series, ABORT_LIMIT_PERCENT);
    drawPanel(2, "Aborts and failures in %", series, axis);
    drawLimit(computeY(2, axis, ABORT_LIMIT_PERCENT), "abort limit");
  }

  private Axis createLinearAxis(List<Series> series, double minRange) {
    return Axis.createLinear(1.05 * listValues(series).reduce(minRange, Math::max), 6);
  }

  private DoubleStream listValues(List<Series> series) {
    return series.stream()
        .flatMapToDouble(line -> plot.seconds().stream().mapToDouble(line.quantity()));
  }

  private void drawPanel(int panelIndex, String heading, List<Series> series, Axis axis) {
    int headingY = FIRST_PANEL_TOP + panelIndex * PANEL_PITCH - 12;
    drawText(LEFT, headingY, "font-weight='bold'", heading);
    for (double tick : axis.ticks()) {
      double y = computeY(panelIndex, axis, tick);
      appendLine("<path d='M%d %.1fh%d' stroke='#ddd'/>", LEFT, y, PLOT_WIDTH);
      drawText(LEFT - 8, y + 4, "text-anchor='end'", formatTick(tick));
    }
    for (int index = 0; index < series.size(); index++) {
      Series line = series.get(index);
      int legendX = LEFT + PLOT_WIDTH - (series.size() - index) * LEGEND_PITCH;
      appendLine(
          "<path d='M%d %dh18' stroke='%s' stroke-width='3'/>",
          legendX, headingY - 4, line.color());
      drawText(legendX + 24, headingY, "", line.name());
      drawSeries(panelIndex, axis, line);
    }
  }

  /** Draws each second as a horizontal step, and leaves a gap where a latency has no sample. */
  private void drawSeries(int panelIndex, Axis axis, Series series) {
    StringBuilder path = new StringBuilder();
    boolean isConnected = false;
    for (int index = 0; index < plot.seconds().size(); index++) {
      double value = series.quantity().applyAsDouble(plot.seconds().get(index));
      boolean hasValue = value > 0 || !axis.isLogarithmic();
      if (hasValue) {
        path.append(
            String.format(
                Locale.ROOT,
                "%s%.1f %.1fH%.1f",
                isConnected ? "L" : "M",
                computeX(index),
                computeY(panelIndex, axis, value),
                computeX(index + 1)));
      }
      isConnected = hasValue;
    }
    appendLine("<path d='%s' fill='none' stroke='%s' stroke-width='1.6'/>", path, series.color());
  }

  private void drawLimit(double y, String label) {
    appendLine("<path d='M%d %.1fh%d' stroke='#666' stroke-dasharray='2 3'/>", LEFT, y, PLOT_WIDTH);
    drawText(LEFT + PLOT_WIDTH, y - 3, "text-anchor='end' font-size='10' fill='#666'", label);
  }

  private void drawTimeAxis() {
    for (double tick : Axis.createLinear(plot.seconds().size(), 15).ticks()) {
      if (tick <= plot.seconds().size()) {
        appendLine("<path d='M%.1f %dv5' stroke='#666'/>", computeX(tick), BOTTOM);
        drawText(computeX(tick), BOTTOM + 18, "text-anchor='middle'", formatTick(tick));
      }
    }
    drawText(LEFT + PLOT_WIDTH / 2.0, BOTTOM + 36, "text-anchor='middle'", "Seconds");
  }

  private void drawEvent(int number, FaultEvent event) {
    double x = computeX(event.seconds());
    appendLine("<path d='M%.1f 56V%d' stroke='%s' stroke-dasharray='5 4'/>", x, BOTTOM, RED);
    appendLine("<circle cx='%.1f' cy='48' r='9' fill='%s'/>", x, RED);
    drawText(x, 52, "text-anchor='middle' fill='#fff'", Integer.toString(number));
    drawText(LEFT, BOTTOM + 42 + LINE_HEIGHT * number, "", "(" + number + ") " + event);
  }

  private void drawTooltips() {
    for (int index = 0; index < plot.seconds().size(); index++) {
      PlotSecond second = plot.seconds().get(index);
      appendLine(
          "<rect class='second' x='%.2f' y='%d' width='%.2f' height='%d' opacity='0'><title>"
              + "Second %d: %,d committed, %,d aborted, %,d failed\n"
              + "Commit p50 %.1f ms, p99 %.1f ms; end-to-end p99 %.1f ms</title></rect>",
          computeX(index),
          FIRST_PANEL_TOP,
          computeX(1) - LEFT,
          BOTTOM - FIRST_PANEL_TOP,
          index,
          second.committedCount(),
          second.abortCount(),
          second.failureCount(),
          second.commitP50Millis(),
          second.commitP99Millis(),
          second.endToEndP99Millis());
    }
  }

  private double computeX(double seconds) {
    return LEFT + PLOT_WIDTH * seconds / plot.seconds().size();
  }

  private static double computeY(int panelIndex, Axis axis, double value) {
    return FIRST_PANEL_TOP
        + panelIndex * PANEL_PITCH
        + PANEL_HEIGHT * (1 - axis.computeFraction(value));
  }

  private static String formatTick(double value) {
    return NumberFormat.getNumberInstance(Locale.ROOT).format(value);
  }

  private void drawText(double x, double y, String attributes, String text) {
    appendLine("<text x='%.1f' y='%.1f' %s>%s</text>", x, y, attributes, Markup.escapeText(text));
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is not a dependency.
  private void appendLine(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
