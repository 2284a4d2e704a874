package io.intervalkv.bench.plot;

import io.intervalkv.bench.fault.FaultEvent;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the files from which a plot is drawn. Error messages name the file and the line. */
public final class PlotInput {
  private static final Pattern EVENT_LINE = Pattern.compile("(\\d{1,12}(?:\\.\\d+)?)\\s+(.+)");

  private PlotInput() {}

  /** Reads lines of the form {@code UNIX_SECONDS DESCRIPTION}, and skips blank ones. */
  public static List<FaultEvent> readEvents(Path file, long startUnixMillis) throws IOException {
    List<FaultEvent> events = new ArrayList<>();
    List<String> lines = readLines(file);
    for (int index = 0; index < lines.size(); index++) {
      Matcher matcher = EVENT_LINE.matcher(lines.get(index).strip());
      if (matcher.matches()) {
        events.add(
            new FaultEvent(
                Double.parseDouble(matcher.group(1)) - startUnixMillis / 1000.0, matcher.group(2)));
      } else if (!lines.get(index).isBlank()) {
        throw createLineError(file, index, "expected a Unix time in seconds and a description");
      }
    }
    return events;
  }

  /** Reads a file that {@code --timeline} wrote, and skips blank lines. */
  public static RunPlot readTimeline(Path file, String title) throws IOException {
    List<String> lines = readLines(file);
    if (lines.stream().skip(1).allMatch(String::isBlank)) {
      throw createLineError(file, lines.size(), "expected a header and at least one row");
    }
    List<String> columnNames = List.of(lines.getFirst().split(",", -1));
    List<PlotSecond> seconds = new ArrayList<>();
    long startUnixSeconds = 0;
    for (int index = 1; index < lines.size(); index++) {
      if (lines.get(index).isBlank()) {
        continue;
      }
      Row row = new Row(file, index, columnNames, List.of(lines.get(index).split(",", -1)));
      long unixSeconds = (long) row.parseNumber("unix_time");
      if (seconds.isEmpty()) {
        startUnixSeconds = unixSeconds;
      } else if (unixSeconds != startUnixSeconds + seconds.size()) {
        throw createLineError(
            file, index, "expected unix_time " + (startUnixSeconds + seconds.size()));
      }
      seconds.add(
          new PlotSecond(
              (long) row.parseNumber("committed"),
              (long) row.parseNumber("aborts"),
              (long) row.parseNumber("failures"),
              row.parseNumber("commit_p50_ms"),
              row.parseNumber("commit_p99_ms"),
              row.parseNumber("end_to_end_p99_ms")));
    }
    return new RunPlot(title, startUnixSeconds * 1000, seconds, List.of(), "");
  }

  private record Row(Path file, int lineIndex, List<String> columnNames, List<String> fields) {
    private static final Pattern NUMBER = Pattern.compile("\\d{1,12}(\\.\\d+)?");

    double parseNumber(String columnName) {
      int index = columnNames.indexOf(columnName);
      if (index < 0) {
        throw createLineError(
            file, 0, "expected the comma-separated header of --timeline, with " + columnName);
      }
      if (index >= fields.size() || !NUMBER.matcher(fields.get(index)).matches()) {
        throw createLineError(file, lineIndex, "expected a number in the column " + columnName);
      }
      return Double.parseDouble(fields.get(index));
    }
  }

  /** Replaces bytes that are not UTF-8, instead of failing without the file's name. */
  private static List<String> readLines(Path file) throws IOException {
    return new String(Files.readAllBytes(file), StandardCharsets.UTF_8).lines().toList();
  }

  private static IllegalArgumentException createLineError(
      Path file, int lineIndex, String problem) {
    return new IllegalArgumentException("%s, line %d: %s".formatted(file, lineIndex + 1, problem));
  }
}
