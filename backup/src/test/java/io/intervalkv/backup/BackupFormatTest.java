package io.intervalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.protocol.cluster.HashRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupFormatTest {
  private static final TransferSettings SETTINGS = TestData.createSettings(_ -> {});
  private static final SnapshotToken TOKEN = new SnapshotToken(1, 2, 3);
  private static final EnumerationCursor CURSOR =
      new EnumerationCursor(TOKEN, "n", new HashRange(0, 1), null);

  @TempDir Path directory;

  private final List<Row> rows = TestData.generateRows(new SplittableRandom(1), 9);

  @BeforeEach
  void writeBackup() throws IOException {
    writeManifest(
        writeFile(0, rows.subList(0, 3), rows.subList(3, 5), rows.subList(5, 6)),
        writeFile(1),
        writeFile(2, rows.subList(6, 9)));
  }

  @Test
  void readsEachRowOnce() throws Exception {
    List<Row> readRows = Collections.synchronizedList(new ArrayList<>());
    BackupReader reader = new BackupReader(directory, SETTINGS);
    reader.verifyFiles();
    reader.visitVerifiedBlocks("test", new long[3], (_, _, block) -> readRows.addAll(block.rows()));

    assertThat(readRows).containsExactlyInAnyOrderElementsOf(rows);
    assertThat(BackupReader.verifyBackup(directory, SETTINGS).rowCount()).isEqualTo(9);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rows-00000.bin", "manifest.json"})
  void detectsEachChangedByteAndEachTruncation(String name) throws IOException {
    Path file = directory.resolve(name);
    byte[] original = Files.readAllBytes(file);
    // The manifest's final newline has no meaning.
    for (int offset = 0; offset < original.length - (name.endsWith("json") ? 1 : 0); offset++) {
      byte[] changed = original.clone();
      changed[offset] ^= 1;
      Files.write(file, changed);
      assertRefused(name);
      Files.write(file, Arrays.copyOf(original, offset));
      assertRefused(name);
    }
  }

  @Test
  void detectsValidFileOfAnotherBackup() throws IOException {
    writeFile(2, rows.subList(6, 9).reversed());

    assertRefused("does not belong to this backup");
  }

  @Test
  void visitsNoBlockOfAFileThatWasReplacedAfterItsVerification() throws Exception {
    BackupReader reader = new BackupReader(directory, SETTINGS);
    reader.verifyFiles();
    writeFile(0, rows.subList(0, 3).reversed(), rows.subList(3, 5), rows.subList(5, 6));

    assertThatThrownBy(
            () ->
                reader.visitVerifiedBlocks(
                    "test", new long[3], (fileIndex, _, _) -> assertThat(fileIndex).isNotZero()))
        .hasMessageContaining("rows-00000.bin has changed");
  }

  @Test
  void refusesMissingFiles() throws IOException {
    Files.delete(Manifest.resolveRowFile(directory, 1));
    assertRefused("rows-00001.bin is missing");
    Files.delete(Manifest.resolveManifest(directory));
    assertRefused("incomplete");
  }

  @Test
  void refusesUnknownFormatVersion() throws IOException {
    Path file = Manifest.resolveManifest(directory);
    Files.writeString(
        file, Files.readString(file).replace("\"format_version\": 1", "\"format_version\": 2"));

    assertRefused("format_version=2");
  }

  @Test
  void discardsBytesAfterCheckpointAndRefusesLostOnes() throws IOException {
    Path file = Manifest.resolveRowFile(directory, 2);
    OutputFile.State state =
        new OutputFile.State(Manifest.readManifest(directory).files().get(2), List.of());
    Files.write(file, new byte[5], StandardOpenOption.APPEND);

    try (OutputFile output = new OutputFile(file, state, /* shouldStayOpen= */ false)) {
      assertThat(output.syncState()).isEqualTo(state);
    }
    assertThat(file).hasSize(state.summary().byteCount());
    Files.write(file, new byte[1]);
    assertThatThrownBy(() -> new OutputFile(file, state, /* shouldStayOpen= */ true))
        .hasMessageContaining("--abandon");
  }

  private void assertRefused(String expectedText) {
    assertThatThrownBy(() -> BackupReader.verifyBackup(directory, SETTINGS))
        .isInstanceOf(TransferException.class)
        .hasMessageContaining(expectedText);
  }

  @SafeVarargs
  private FileSummary writeFile(int fileIndex, List<Row>... blocks) throws IOException {
    OutputFile file =
        new OutputFile(
            Manifest.resolveRowFile(directory, fileIndex),
            new OutputFile.State(FileSummary.EMPTY, List.of()),
            /* shouldStayOpen= */ false);
    for (List<Row> block : blocks) {
      file.appendPage(
          BlockFormat.encodeBlock(block, file.getSummary().checksum()),
          block.size(),
          CURSOR,
          Optional.empty());
    }
    return file.getSummary();
  }

  private void writeManifest(FileSummary... files) throws IOException {
    JsonFiles.writeFile(
        Manifest.resolveManifest(directory),
        directory.resolve("temporary"),
        new Manifest(TOKEN.toString(), "time", List.of(files)));
  }
}
