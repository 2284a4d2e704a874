package io.intervalkv.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.storage.file.local.LocalDirectory;
import io.intervalkv.storage.memory.InMemoryDirectory;
import io.intervalkv.storage.memory.InMemoryDirectory.Fault;
import io.intervalkv.storage.wal.DurablePosition;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AtomicFileTest {
  private static final FileFormat FORMAT = new FileFormat(0x54455354, 1);

  @Test
  void holdsTheOldOrTheNewContentAfterAPowerLossAtAnyStep() {
    String newContent = "new".repeat(500);
    for (int seed = 0; seed < 200; seed++) {
      InMemoryDirectory directory = new InMemoryDirectory(seed);
      AtomicFile file = new AtomicFile(directory, "identity", FORMAT);
      file.writeContent(writer -> writer.writeString("old"));
      directory.injectFault(Fault.IO_ERROR, seed % 6);
      List<String> expectedContents = List.of(newContent);
      try {
        file.writeContent(writer -> writer.writeString(newContent));
      } catch (StorageIoException _) {
        expectedContents = List.of("old", newContent);
      }
      directory.simulatePowerLoss();
      assertThat(file.readContent(BinaryReader::readString).orElseThrow()).isIn(expectedContents);
    }
  }

  @Test
  void reportsEveryDamagedByteAsCorruption() {
    for (int offset = 0; offset < FileFormat.ENVELOPE_BYTES + Long.BYTES; offset++) {
      InMemoryDirectory directory = new InMemoryDirectory(offset);
      AtomicFile file = new AtomicFile(directory, "identity", FORMAT);
      file.writeContent(writer -> writer.writeLong(5));
      directory.corruptByte("identity", offset);
      assertThatThrownBy(() -> file.readContent(BinaryReader::readLong))
          .isInstanceOf(CorruptStorageException.class);
    }
  }

  @Test
  void replacesOneUnreadableCopyButTakesTwoForADiskError() {
    InMemoryDirectory directory = new InMemoryDirectory(1);
    MirroredFile file = new MirroredFile(directory, "identity", FORMAT);
    DurablePosition content = new DurablePosition(1, 2);
    file.writeContent(content);
    for (String name : directory.listFiles()) {
      directory.makeUnreadable(name, 0);
      assertThat(file.readContent(DurablePosition::decode)).contains(content);
      assertThat(file.hasEqualCopies(DurablePosition::decode)).isFalse();
      file.writeContent(content);
      assertThat(file.hasEqualCopies(DurablePosition::decode)).isTrue();
    }

    directory.listFiles().forEach(name -> directory.makeUnreadable(name, 0));
    assertThatThrownBy(() -> file.readContent(DurablePosition::decode))
        .isInstanceOf(StorageIoException.class);
  }

  @Test
  void namesTheLocalFileAndBothVersions(@TempDir Path path) {
    LocalDirectory directory = LocalDirectory.openDirectory(path);
    AtomicFile file = new AtomicFile(directory, "identity", FORMAT);
    assertThat(file.readContent(BinaryReader::readLong)).isEmpty();
    new AtomicFile(directory, "identity", new FileFormat(FORMAT.magic(), 2))
        .writeContent(writer -> writer.writeLong(5));
    assertThatThrownBy(() -> file.readContent(BinaryReader::readLong))
        .isInstanceOf(UnknownFormatVersionException.class)
        .hasMessageContainingAll(path.resolve("identity").toString(), "version 2", "version 1");
  }
}
