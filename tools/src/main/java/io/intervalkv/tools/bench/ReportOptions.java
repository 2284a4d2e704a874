package io.intervalkv.tools.bench;

import io.intervalkv.bench.plot.HtmlReport;
import io.intervalkv.bench.plot.PlotInput;
import io.intervalkv.bench.plot.RunPlot;
import io.intervalkv.bench.plot.SvgPlot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that plot a run. */
final class ReportOptions {
  @Option(
      names = "--report",
      paramLabel = "FILE",
      description =
          "Plot throughput, latency and aborts over time: an HTML page, or an image if FILE ends in .svg.")
  @Nullable Path reportFile;

  @Option(
      names = "--events",
      paramLabel = "FILE",
      description =
          "Mark the lines 'UNIX_SECONDS DESCRIPTION' of FILE in the report. Read after the run.")
  @Nullable Path eventsFile;

  /** Must be called before the run, so that an invalid path does not discard its result. */
  void checkFiles() throws IOException {
    if (reportFile != null) {
      Files.newOutputStream(reportFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)
          .close();
    } else if (eventsFile != null) {
      throw new IllegalArgumentException("--events needs --report");
    }
  }

  /** Does nothing without {@code --report}. Writes the report even if the events are invalid. */
  void writeReport(RunPlot plot) throws IOException {
    if (reportFile == null) {
      return;
    }
    RunPlot markedPlot = plot;
    try {
      if (eventsFile != null) {
        markedPlot = plot.withEvents(PlotInput.readEvents(eventsFile, plot.startUnixMillis()));
      }
    } finally {
      Files.writeString(
          reportFile,
          reportFile.toString().toLowerCase(Locale.ROOT).endsWith(".svg")
              ? SvgPlot.formatPlot(markedPlot, false)
              : HtmlReport.formatPage(markedPlot));
    }
  }
}
