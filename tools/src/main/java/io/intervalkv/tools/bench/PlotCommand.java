package io.intervalkv.tools.bench;

import io.intervalkv.bench.plot.PlotInput;
import io.intervalkv.cli.ExitCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "plot",
    sortOptions = false,
    description = "Write the report of an earlier run from its --timeline file.")
final class PlotCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TIMELINE", description = "CSV file that --timeline wrote.")
  Path timelineFile;

  @Mixin ReportOptions reportOptions;

  @Option(names = "--title", paramLabel = "TEXT", description = "Default: the name of TIMELINE.")
  @Nullable String title;

  @Override
  public Integer call() throws IOException {
    if (reportOptions.reportFile == null) {
      throw new IllegalArgumentException("bench plot needs --report");
    }
    reportOptions.writeReport(
        PlotInput.readTimeline(
            timelineFile, title == null ? String.valueOf(timelineFile.getFileName()) : title));
    return ExitCode.SUCCESS;
  }
}
