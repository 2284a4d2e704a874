package io.intervalkv.cli.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class ConfigFileTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFFzone=rack#1\r\nshards=2\r\n",
        "\uFEFF# A comment.\nzone=rack#1\nshards=2",
        " zone = rack#1 \n\nshards: 2\t\n"
      })
  void ignoresByteOrderMarkAndWhitespace(String text) throws IOException {
    assertThat(readFlags(text, StandardCharsets.UTF_8))
        .containsExactly("--shards=2", "--zone=rack#1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"/data\"",
        "'/data'",
        "/data # SSD",
        "# Unset.",
        "/data ; SSD",
        "\u201C/data\u201D",
        "~/data",
        "/data\u00A0",
        "/da\u200Bta"
      })
  void refusesValueThatWouldBeTakenLiterally(String value) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readFlags("data-directory=" + value, StandardCharsets.UTF_8))
        .withMessageContaining("node.properties: data-directory is " + value);
  }

  @Test
  void namesFileWithOtherEncodingOrMalformedEscape() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readFlags("zone=a", StandardCharsets.UTF_16))
        .withMessageContaining("node.properties is not encoded in UTF-8");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readFlags("zone=a\\users", StandardCharsets.UTF_8))
        .withMessageContainingAll("node.properties", "Malformed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"avoid-leadership", "avoid-leadership= "})
  void refusesAKeyWithoutAValue(String line) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readFlags(line, StandardCharsets.UTF_8))
        .withMessageContaining("avoid-leadership is empty");
  }

  @ParameterizedTest
  @ValueSource(strings = {"zone=a\\b", "zone=a\\temp", "zone=a\\\\\\b", "zone=a\\ "})
  void refusesBackslashThatWouldBeDropped(String line) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readFlags("# A comment.\n" + line + "\n", StandardCharsets.UTF_8))
        .withMessageContaining("node.properties: the backslash in \"" + line + "\"");
  }

  @Test
  void acceptsBackslashInCommentOrDoubledOrAtLineEnd() throws IOException {
    String text = "\uFEFF # a\\b\r\nzone=a\\\\b\r\njoin=" + "a:1,".repeat(5000) + "\\\r\n  b:2\r\n";

    assertThat(readFlags(text, StandardCharsets.UTF_8))
        .containsExactly("--join=" + "a:1,".repeat(5000) + "b:2", "--zone=a\\b");
  }

  @Test
  void refusesARepeatedKey() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readFlags("shards=12\nzone=a\nshards=300", StandardCharsets.UTF_8))
        .withMessageContaining("\"shards\" appears twice");
  }

  private List<String> readFlags(String text, Charset charset) throws IOException {
    Path file = Files.writeString(directory.resolve("node.properties"), text, charset);
    return ConfigFile.readFlags(file, new CommandLine(new ServerOptions()).getCommandSpec());
  }
}
