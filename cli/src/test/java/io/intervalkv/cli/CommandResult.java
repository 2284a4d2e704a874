package io.intervalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;

/** What a finished process returned. */
public record CommandResult(int exitCode, byte[] stdoutBytes, String stderr) {
  public String getStdout() {
    return new String(stdoutBytes, StandardCharsets.UTF_8);
  }

  /** Asserts the exit code 0 and an empty stderr, and returns stdout. */
  public String assertSuccess() {
    assertThat(stderr).isEmpty();
    assertThat(exitCode).isEqualTo(ExitCode.SUCCESS);
    return getStdout();
  }

  /** Asserts the exit code 0, and that stderr has only the progress lines of a slow transfer. */
  public void assertTransferSuccess() {
    assertThat(stderr.lines()).allMatch(line -> line.endsWith(" MiB/s)"));
    assertThat(exitCode).isEqualTo(ExitCode.SUCCESS);
  }

  /** Asserts an empty stdout and exactly one line on stderr. */
  public void assertError(int expectedExitCode, String... expectedTexts) {
    assertThat(stderr).startsWith("intervalkv: ").hasLineCount(1).contains(expectedTexts);
    assertThat(getStdout()).isEmpty();
    assertThat(exitCode).as(stderr).isEqualTo(expectedExitCode);
  }
}
