package io.intervalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputFileTest {
  /** /dev/null accepts writes, and fails each sync. A later descriptor would see no error. */
  @Test
  void syncsEachPageOfAFileThatDoesNotStayOpen(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("rows");
    OutputFile.State state = new OutputFile.State(FileSummary.EMPTY, List.of());
    try (OutputFile file = new OutputFile(path, state, /* shouldStayOpen= */ false)) {
      Files.delete(path);
      Files.createSymbolicLink(path, Path.of("/dev/null"));
      EncodedPage page = new EncodedPage(ByteBuffer.allocate(10), 1);

      assertThatThrownBy(() -> file.appendPage(page, 1, null, Optional.empty()))
          .isInstanceOf(IOException.class);

      Files.delete(path);
      assertThat(file.syncState()).isEqualTo(state);
    }
  }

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
