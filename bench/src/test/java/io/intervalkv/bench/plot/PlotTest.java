package io.intervalkv.bench.plot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlotTest {
  private static final String HEADER =
      "unix_time,committed,aborts,failures,commit_p50_ms,commit_p99_ms,end_to_end_p99_ms\n";

  @TempDir Path directory;

  @Test
  void marksEventsAtTheirTimeAndKeepsTheirText() throws Exception {
    RunPlot plot = readTimeline("100,90,10,0,1.5,4,9\n \n101,0,0,0,0,0,0\n\n");
    Path file =
        Files.writeString(
            directory.resolve("events"), "101.5 <script>\u0001&'\n\n100.5 first\n99 early\n");
    plot = plot.withEvents(PlotInput.readEvents(file, plot.startUnixMillis()));

    String svg = SvgPlot.formatPlot(plot, false);
    var document =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(new ByteArrayInputStream(svg.getBytes(StandardCharsets.UTF_8)));
    assertThat(document.getDocumentElement().getTextContent())
        .contains("(1) at 0.5 s: first", "(2) at 1.5 s: <script> &'")
        .doesNotContain("early");
    assertThat(svg).doesNotContain("NaN", "Infinity");
    assertThat(HtmlReport.formatPage(plot)).doesNotContain("<script");
    assertThat(plot.seconds().getFirst().computeAbortPercent()).isEqualTo(10);
  }

  @Test
  void namesTheInvalidLine() throws IOException {
    assertThatThrownBy(() -> readTimeline("100,1,0,0,1,1,1\n102,1,0,0,1,1,1\n"))
        .hasMessageContaining("line 3: expected unix_time 101");
    assertThatThrownBy(() -> readTimeline("100,1,0,0,NaN,1,1\n"))
        .hasMessageContaining("line 2: expected a number in the column commit_p50_ms");
    Path file = Files.writeString(directory.resolve("events"), "killed node1\n");
    assertThatThrownBy(() -> PlotInput.readEvents(file, 0)).hasMessageContaining("line 1");
    Files.writeString(file, HEADER.replace(',', ';') + "100;1;0;0;1;1;1\n");
    assertThatThrownBy(() -> PlotInput.readTimeline(file, ""))
        .hasMessageContaining("line 1: expected the comma-separated header");
  }

  @Test
  void choosesRoundTicks() {
    assertThat(Axis.createLinear(157_500, 6).ticks()).containsExactly(0.0, 5e4, 1e5, 1.5e5, 2e5);
    assertThat(Axis.createLogarithmic(1.5, 120).ticks()).containsExactly(1.0, 10.0, 100.0, 1000.0);
  }

  private RunPlot readTimeline(String rows) throws IOException {
    return PlotInput.readTimeline(
        Files.writeString(directory.resolve("run.csv"), HEADER + rows), "<script>");
  }
}
