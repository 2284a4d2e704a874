package io.intervalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.SnapshotToken;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupFormatTest {
  private static final TransferSettings SETTINGS = TestData.createSettings(_ -> {});
  private static final SnapshotToken TOKEN = new SnapshotToken(1, 2, 3);
  private static final SegmentNames NAMES = new SegmentNames("");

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
    BackupReader reader =
        new BackupReader(new BackupSource(new DirectoryStore(directory)), SETTINGS);
    reader.verifyFiles(MachineShare.SINGLE);
    reader.visitVerifiedBlocks(
        "test", MachineShare.SINGLE, new long[3], (_, block) -> readRows.addAll(block.rows()));

    assertThat(readRows).containsExactlyInAnyOrderElementsOf(rows);
    assertThat(
            BackupReader.verifyBackup(new BackupSource(new DirectoryStore(directory)), SETTINGS)
                .rowCount())
        .isEqualTo(9);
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
    BackupReader reader =
        new BackupReader(new BackupSource(new DirectoryStore(directory)), SETTINGS);
    reader.verifyFiles(MachineShare.SINGLE);
    writeFile(0, rows.subList(0, 3).reversed(), rows.subList(3, 5), rows.subList(5, 6));

    assertThatThrownBy(
            () ->
                reader.visitVerifiedBlocks(
                    "test",
                    MachineShare.SINGLE,
                    new long[3],
                    (fileIndex, _) -> assertThat(fileIndex).isNotZero()))
        .hasMessageContaining("rows-00000.bin has changed");
  }

  @Test
  void refusesMissingFiles() throws IOException {
    Files.delete(directory.resolve("rows-00001.bin"));
    assertRefused("rows-00001.bin is missing");
    Files.delete(directory.resolve(Manifest.OBJECT_NAME));
    assertRefused("incomplete");
  }

  @Test
  void refusesUnknownFormatVersion() throws IOException {
    Path file = directory.resolve(Manifest.OBJECT_NAME);
    Files.writeString(
        file, Files.readString(file).replace("\"format_version\": 2", "\"format_version\": 4"));

    assertRefused("format_version=4");
  }

  @Test
  void namesAMissingOrDamagedLaterSegment() throws IOException {
    String name = NAMES.formatRowsName(0, Files.size(directory.resolve("rows-00000.bin")));
    detectsEachChangedByteAndEachTruncation(name);
    Files.delete(directory.resolve(name));
    assertRefused(name + " is missing");
  }

  @Test
  void readsATrailerOnlyIfItIsIntact() throws IOException {
    BlockFormat.Trailer trailer = new BlockFormat.Trailer(TOKEN.toString(), 7, "cursor");
    BlockFormat.EncodedBlock block = BlockFormat.encodeTrailer(trailer, 0xFEDCBA98L);
    assertThat(readTrailer(block.bytes()))
        .isEqualTo(new BlockFormat.StoredTrailer(trailer, block.checksum()));
    for (int index = 0; index < block.bytes().length * Byte.SIZE; index++) {
      byte[] changed = block.bytes().clone();
      changed[index / Byte.SIZE] ^= (byte) (1 << (index % Byte.SIZE));
      byte[] truncated = Arrays.copyOf(block.bytes(), index / Byte.SIZE);
      assertThatThrownBy(() -> readTrailer(changed)).isInstanceOf(MalformedDataException.class);
      assertThatThrownBy(() -> readTrailer(truncated)).isInstanceOf(MalformedDataException.class);
    }
  }

  private BlockFormat.StoredTrailer readTrailer(byte[] segment) throws IOException {
    Files.write(directory.resolve("segment"), segment);
    return BlockFormat.readTrailer(new DirectoryStore(directory), "segment", segment.length);
  }

  private void assertRefused(String expectedText) {
    assertThatThrownBy(
            () ->
                BackupReader.verifyBackup(
                    new BackupSource(new DirectoryStore(directory)), SETTINGS))
        .isInstanceOf(TransferException.class)
        .hasMessageContaining(expectedText);
  }

  @SafeVarargs
  private FileSummary writeFile(int fileIndex, List<Row>... blocks) throws IOException {
    // The first segment has two blocks and no trailer, like a file of format 1.
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    long checksum = 0;
    long rowCount = 0;
    int firstSegmentBytes = 0;
    for (int index = 0; index < blocks.length; index++) {
      BlockFormat.EncodedBlock block = BlockFormat.encodeRows(blocks[index], checksum);
      content.writeBytes(block.bytes());
      checksum = block.checksum();
      rowCount += blocks[index].size();
      firstSegmentBytes = index < 2 ? content.size() : firstSegmentBytes;
    }
    if (blocks.length > 2) {
      BlockFormat.EncodedBlock trailer =
          BlockFormat.encodeTrailer(
              new BlockFormat.Trailer(TOKEN.toString(), rowCount, ""), checksum);
      content.writeBytes(trailer.bytes());
      checksum = trailer.checksum();
      Files.write(
          directory.resolve(NAMES.formatRowsName(fileIndex, firstSegmentBytes)),
          Arrays.copyOfRange(content.toByteArray(), firstSegmentBytes, content.size()));
    }
    Files.write(
        directory.resolve(NAMES.formatRowsName(fileIndex, 0)),
        Arrays.copyOf(content.toByteArray(), firstSegmentBytes));
    return new FileSummary(rowCount, content.size(), checksum);
  }

  private void writeManifest(FileSummary... files) throws IOException {
    JsonFiles.writeFile(
        directory.resolve(Manifest.OBJECT_NAME),
        directory.resolve("temporary"),
        new Manifest(TOKEN.toString(), "time", null, List.of(files)));
  }
}
