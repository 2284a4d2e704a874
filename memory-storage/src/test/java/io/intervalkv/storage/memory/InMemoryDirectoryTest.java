package io.intervalkv.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.storage.file.StorageFile;
import io.intervalkv.storage.file.StorageIoException;
import io.intervalkv.storage.memory.InMemoryDirectory.Fault;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class InMemoryDirectoryTest {
  @Test
  void persistsAnySubsetOfUnsyncedSectors() {
    Set<String> outcomes = new HashSet<>();
    for (int seed = 0; seed < 200; seed++) {
      InMemoryDirectory directory = new InMemoryDirectory(seed);
      overwriteTwoSectors(directory);
      directory.simulatePowerLoss();
      outcomes.add(readSectorValues(directory));
    }
    assertThat(outcomes).containsExactlyInAnyOrder("1,1", "1,2", "2,1", "2,2");
  }

  @Test
  void doesNotPersistWritesWhenAFailedSyncIsRetried() {
    Set<String> outcomes = new HashSet<>();
    for (int seed = 0; seed < 50; seed++) {
      InMemoryDirectory directory = new InMemoryDirectory(seed);
      StorageFile file = overwriteTwoSectors(directory);
      directory.injectFault(Fault.SYNC_ERROR, 0);
      assertThatThrownBy(file::syncData).isInstanceOf(StorageIoException.class);
      directory.clearFault();
      file.syncData();
      assertThat(readSectorValues(directory)).isEqualTo("2,2");
      directory.simulatePowerLoss();
      outcomes.add(readSectorValues(directory));
    }
    assertThat(outcomes).contains("1,1");
  }

  @Test
  void persistsAnySubsetOfUnsyncedDirectoryChanges() {
    Set<String> outcomes = new HashSet<>();
    for (int seed = 0; seed < 100; seed++) {
      InMemoryDirectory directory = new InMemoryDirectory(seed);
      directory.createFile("a").close();
      directory.syncDirectory();
      directory.renameFile("a", "b");
      directory.createFile("c").close();
      directory.simulatePowerLoss();
      outcomes.add(String.join("", directory.listFiles()));
    }
    assertThat(outcomes).containsExactlyInAnyOrder("a", "b", "ac", "bc");
  }

  private static StorageFile overwriteTwoSectors(InMemoryDirectory directory) {
    StorageFile file = directory.createFile("data");
    byte[] bytes = new byte[1024];
    Arrays.fill(bytes, (byte) 1);
    file.writeBytes(0, bytes, 0, bytes.length);
    file.syncData();
    directory.syncDirectory();
    Arrays.fill(bytes, (byte) 2);
    file.writeBytes(0, bytes, 0, bytes.length);
    return file;
  }

  private static String readSectorValues(InMemoryDirectory directory) {
    byte[] bytes = new byte[1024];
    try (StorageFile file = directory.openFile("data")) {
      file.readBytes(0, bytes, 0, bytes.length);
    }
    return bytes[0] + "," + bytes[512];
  }
}
