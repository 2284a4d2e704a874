package io.intervalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputFileTest {
  @Test
  void discardsBytesAfterCheckpointAndRefusesLostOnes(@TempDir Path directory) throws IOException {
    Path file = Files.write(directory.resolve("rows"), new byte[15]);
    OutputFile.State state = new OutputFile.State(new FileSummary(1, 10, 0), List.of());
    try (OutputFile output = new OutputFile(file, state)) {
      assertThat(output.syncState()).isEqualTo(state);
    }
    assertThat(file).hasSize(10);

    Files.write(file, new byte[1]);
    assertThatThrownBy(() -> new OutputFile(file, state)).hasMessageContaining("--abandon");
  }

  @Test
  void syncsWithoutOpeningTheFileAgain(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("rows");
    OutputFile.State state = new OutputFile.State(new FileSummary(0, 0, 0), List.of());
    try (OutputFile file = new OutputFile(path, state)) {
      Files.move(path, directory.resolve("renamed"));

      assertThat(file.syncState()).isEqualTo(state);
    }
  }
}
