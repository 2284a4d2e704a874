package io.intervalkv.storage.wal;

import static io.intervalkv.storage.wal.TestEntries.assertSameEntries;
import static io.intervalkv.storage.wal.TestEntries.createEntry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.file.StorageFile;
import io.intervalkv.storage.file.StorageIoException;
import io.intervalkv.storage.memory.InMemoryDirectory;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Cuts the power during each write, on a disk that then loses each sector of that write. */
class TornSectorTest {
  private static final int SECTOR_BYTES = 4096;
  private static final LogSettings SETTINGS = new LogSettings(128 * SECTOR_BYTES, 1 << 20);
  private static final int GROUP_ID = 1;
  private static final Map<Integer, LogPosition> APPLIED = Map.of(GROUP_ID, LogPosition.START);

  private final ManualScheduler scheduler = new ManualScheduler();
  private int remainingWriteCount;

  @Test
  void keepsAcknowledgedEntries() {
    for (int writeCount = 0; remainingWriteCount <= 0; writeCount++) {
      remainingWriteCount = writeCount;
      InMemoryDirectory directory = new InMemoryDirectory(writeCount);
      List<LogEntry> acknowledged = new ArrayList<>();
      try {
        appendAndRestart(directory, acknowledged);
      } catch (StorageIoException exception) {
        assertThat(exception).hasMessage("power loss");
      }
      directory.simulatePowerLoss();

      List<LogEntry> recovered =
          scheduler.openLog(directory, SETTINGS, APPLIED).takeRecoveredLog(GROUP_ID).entries();
      assertThat(recovered.size())
          .as("entry count after a torn write %d", writeCount)
          .isGreaterThanOrEqualTo(acknowledged.size());
      assertSameEntries(recovered.subList(0, acknowledged.size()), acknowledged);
    }
  }

  @Test
  void keepsAcknowledgedEntriesDuringTheCorrectionOfABit() {
    for (int writeCount = 0; remainingWriteCount <= 0; writeCount++) {
      InMemoryDirectory directory = new InMemoryDirectory(writeCount);
      LogEntry entry = createEntry(1, 1, 100);
      WriteAheadLog log = scheduler.openLog(directory, SETTINGS, APPLIED);
      log.getLogStore(GROUP_ID).appendEntry(entry);
      log.runAfterDurable(() -> {});
      scheduler.runUntilIdle();
      log.close();
      directory.flipBit(findFirstSegment(directory), SECTOR_BYTES + BatchFormat.HEADER_BYTES, 0);
      remainingWriteCount = writeCount;
      try {
        scheduler.openLog(interceptWrites(StorageDirectory.class, directory), SETTINGS, APPLIED);
      } catch (StorageIoException exception) {
        assertThat(exception).hasMessage("power loss");
      }
      directory.simulatePowerLoss();

      assertSameEntries(
          scheduler.openLog(directory, SETTINGS, APPLIED).takeRecoveredLog(GROUP_ID).entries(),
          List.of(entry));
    }
  }

  /** Without the record of the sync, the damage would pass for a torn write. */
  @Test
  void reportsDamagedLastBatchOfTheOnlyReplicaAfterAPowerLoss() {
    RecoveryHost host = new TestRecoveryHost(APPLIED, null, /* isOnlyReplica= */ true);
    for (int seed = 0; seed < 20; seed++) {
      InMemoryDirectory directory = new InMemoryDirectory(seed);
      WriteAheadLog log = scheduler.openLog(directory, SETTINGS, host);
      for (int index = 1; index <= 2; index++) {
        log.getLogStore(GROUP_ID).appendEntry(createEntry(index, 1, 100));
        log.runAfterDurable(() -> {});
        scheduler.runUntilIdle();
      }
      directory.simulatePowerLoss();
      try (StorageFile file = directory.openFile(findFirstSegment(directory))) {
        destroySectors(file, 2 * SECTOR_BYTES, 1);
      }

      assertThatThrownBy(() -> scheduler.openLog(directory, SETTINGS, host))
          .isInstanceOf(CorruptStorageException.class);
    }
  }

  private static String findFirstSegment(InMemoryDirectory directory) {
    return directory.listFiles().stream()
        .filter(name -> name.startsWith("segment-"))
        .sorted()
        .findFirst()
        .orElseThrow();
  }

  private void appendAndRestart(InMemoryDirectory directory, List<LogEntry> acknowledged) {
    for (int restartCount = 0; restartCount < 4; restartCount++) {
      WriteAheadLog log =
          scheduler.openLog(interceptWrites(StorageDirectory.class, directory), SETTINGS, APPLIED);
      for (int payloadBytes : List.of(10, 100, 5000, 20_000, 10, 10)) {
        LogEntry entry = createEntry(acknowledged.size() + 1L, 1, payloadBytes);
        log.getLogStore(GROUP_ID).appendEntry(entry);
        log.runAfterDurable(() -> acknowledged.add(entry));
        scheduler.runUntilIdle();
      }
      directory.simulatePowerLoss();
    }
  }

  private <T> T interceptWrites(Class<T> type, T target) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> invokeMethod(target, method, arguments)));
  }

  private @Nullable Object invokeMethod(Object target, Method method, Object[] arguments)
      throws Throwable {
    if (method.getName().equals("writeBytes") && remainingWriteCount-- == 0) {
      destroySectors((StorageFile) target, (long) arguments[0], (int) arguments[3]);
      throw new StorageIoException("power loss");
    }
    try {
      Object result = method.invoke(target, arguments);
      return result instanceof StorageFile file ? interceptWrites(StorageFile.class, file) : result;
    } catch (InvocationTargetException exception) {
      throw exception.getTargetException();
    }
  }

  private static void destroySectors(StorageFile file, long fileOffset, int length) {
    byte[] sector = new byte[SECTOR_BYTES];
    new SplittableRandom(fileOffset).nextBytes(sector);
    long firstOffset = fileOffset - fileOffset % SECTOR_BYTES;
    for (long offset = firstOffset; offset < fileOffset + length; offset += SECTOR_BYTES) {
      file.writeBytes(offset, sector, 0, SECTOR_BYTES);
    }
    file.syncData();
  }
}
