package io.intervalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputFileTest {
  @Test
  void syncsWithoutOpeningTheFileAgain(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("rows");
    OutputFile.State state = new OutputFile.State(new FileSummary(0, 0, 0), List.of());
    try (OutputFile file = new OutputFile(path, state, /* shouldStayOpen= */ true)) {
      Files.move(path, directory.resolve("renamed"));

      assertThat(file.syncState()).isEqualTo(state);
    }
  }
}
