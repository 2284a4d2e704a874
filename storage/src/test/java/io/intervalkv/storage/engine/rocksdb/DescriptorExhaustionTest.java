package io.intervalkv.storage.engine.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import io.intervalkv.storage.engine.ViewLostException;
import io.intervalkv.storage.file.ScrubPosition;
import io.intervalkv.storage.file.StorageIoException;
import io.intervalkv.storage.file.local.DescriptorRetry;
import io.intervalkv.storage.file.local.LocalDirectory;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDBException;

/** Runs the file operations of a running node in a process that has no free descriptor. */
@EnabledOnOs(OS.LINUX)
class DescriptorExhaustionTest {
  private static final int SCANNED_KEY_COUNT = 3;
  private static final String RETRY_CLASS_NAME = DescriptorRetry.class.getName();

  @Test
  void finishesEachOperationOnceADescriptorIsFree(@TempDir Path directory) throws Exception {
    assertThat(runProcess(directory, "files")).as(readOutput(directory)).isZero();
  }

  @Test
  void finishesAFlushOnceADescriptorIsFree(@TempDir Path directory) throws Exception {
    assertThat(runProcess(directory, "flush")).as(readOutput(directory)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "A flush waits for a descriptor only before it creates its table",
      withExceptions = AssertionError.class)
  void finishesAFlushWhoseTableTakesTheLastDescriptor(@TempDir Path directory) throws Exception {
    assertThat(runProcess(directory, "started-flush")).as(readOutput(directory)).isZero();
  }

  @Test
  void finishesAReadOnceADescriptorIsFree(@TempDir Path directory) throws Exception {
    assertThat(runProcess(directory, "read")).as(readOutput(directory)).isZero();
  }

  @Test
  void continuesAScanOnTheSameViewOnceADescriptorIsFree(@TempDir Path directory) throws Exception {
    assertThat(runProcess(directory, "scan")).as(readOutput(directory)).isZero();
  }

  @Test
  void keepsRunningAfterACompactionWithoutADescriptor(@TempDir Path directory) throws Exception {
    assertThat(runProcess(directory, "compaction")).as(readOutput(directory)).isZero();
  }

  private static String readOutput(Path directory) throws IOException {
    return Files.readString(directory.resolve("output"));
  }

  /** Returns the exit code. */
  private int runProcess(Path directory, String scenario) throws Exception {
    Path output = directory.resolve("output");
    Process process =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n 512 && exec \"$@\"",
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Djava.io.tmpdir=" + directory,
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                directory.toString(),
                scenario)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      if (!process.waitFor(3, TimeUnit.MINUTES)) {
        throw new TimeoutException("scenario=" + scenario + " did not exit within 3 minutes");
      }
      return process.exitValue();
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  public static void main(String[] arguments) throws Exception {
    Path root = Path.of(arguments[0]);
    switch (arguments[1]) {
      case "flush" -> runFlush(root);
      case "started-flush" -> runFlushWithOneDescriptor(root);
      case "read" -> runRead(root);
      case "scan" -> runScans(root);
      case "compaction" -> runCompaction(root);
      default -> runFileOperations(root);
    }
  }

  private static void runRead(Path root) throws Exception {
    try (RocksDbResources resources =
            new RocksDbResources(RocksDbResources.MIN_MEMORY_BUDGET_BYTES);
        StorageEngine engine = RocksDbEngine.openEngine(root.resolve("state"), resources)) {
      // The first read of a blob file opens it.
      List<byte[]> keys = List.of(new byte[20], new byte[21]);
      for (byte[] key : keys) {
        engine.write(writer -> writer.put(KeySpace.LARGE_ROWS, key, new byte[20]));
        engine.flush();
      }
      Iterator<byte[]> remainingKeys = keys.iterator();
      runWithoutDescriptors(() -> engine.get(KeySpace.LARGE_ROWS, remainingKeys.next()));
    }
  }

  private static void runScans(Path root) throws Exception {
    for (boolean isReverse : List.of(false, true)) {
      for (int openFileCount = 0; openFileCount < SCANNED_KEY_COUNT; openFileCount++) {
        runScan(root.resolve(isReverse + "-" + openFileCount), isReverse, openFileCount);
      }
    }
    runOutdatedScan(root.resolve("outdated"));
  }

  /** A cursor whose view has become outdated before the shortage must not continue on a new one. */
  private static void runOutdatedScan(Path directory) throws Exception {
    try (RocksDbResources resources =
            new RocksDbResources(RocksDbResources.MIN_MEMORY_BUDGET_BYTES);
        RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      engine.stopCompactions();
      for (byte index = 0; index < 4; index++) {
        byte[] key = {index};
        engine.write(writer -> writer.put(KeySpace.LARGE_ROWS, key, key));
        engine.flush();
      }
      // Opens the file of the second scan's first key.
      assertThat(engine.get(KeySpace.LARGE_ROWS, new byte[] {2})).containsExactly(2);
      Iterator<byte[]> remainingKeys = List.of(new byte[] {0}, new byte[] {2}).iterator();
      List<String> results = new ArrayList<>();
      runWithoutDescriptors(
          () -> {
            byte[] key = remainingKeys.next();
            try (EngineCursor cursor = engine.openCursor(KeySpace.LARGE_ROWS)) {
              assertThat(cursor.seek(key, new byte[] {4})).isTrue();
              engine.write(writer -> writer.put(KeySpace.ROWS, new byte[20], key));
              results.add(String.valueOf(cursor.next()));
            } catch (ViewLostException _) {
              results.add("lost");
            }
          });
      assertThat(results).containsExactly("true", "lost");
    }
  }

  private static String findErrorWithoutDescriptors(Callable<Boolean> operation) throws Exception {
    List<FileInputStream> streams = exhaustDescriptors();
    Thread.sleep(100);
    streams.addAll(exhaustDescriptors());
    try {
      return "no error, but the result " + operation.call();
    } catch (RocksDBException exception) {
      return String.valueOf(exception.getMessage());
    } finally {
      for (FileInputStream stream : streams) {
        stream.close();
      }
    }
  }

  /** Each value has its own blob file, so the step after {@code openFileCount} keys fails. */
  private static void runScan(Path directory, boolean isReverse, int openFileCount)
      throws Exception {
    try (RocksDbResources resources =
            new RocksDbResources(RocksDbResources.MIN_MEMORY_BUDGET_BYTES);
        RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      engine.stopCompactions();
      List<List<byte[]>> keyGroups = new ArrayList<>();
      for (byte prefix = 0; prefix < 2; prefix++) {
        List<byte[]> keys = new ArrayList<>();
        for (byte suffix = 0; suffix < SCANNED_KEY_COUNT; suffix++) {
          byte[] key = {prefix, suffix};
          engine.write(writer -> writer.put(KeySpace.LARGE_ROWS, key, key));
          engine.flush();
          keys.add(key);
        }
        keyGroups.add(isReverse ? keys.reversed() : keys);
      }
      for (byte[] key : keyGroups.getLast().subList(0, openFileCount)) {
        assertThat(engine.get(KeySpace.LARGE_ROWS, key)).isEqualTo(key);
      }
      Iterator<List<byte[]>> remainingGroups = keyGroups.iterator();
      runWithoutDescriptors(
          () -> verifyScan(engine, remainingGroups.next(), isReverse),
          () ->
              engine.write(
                  writer -> writer.delete(KeySpace.LARGE_ROWS, keyGroups.getLast().getLast())));
    }
  }

  private static void verifyScan(StorageEngine engine, List<byte[]> keys, boolean isReverse) {
    byte[] startKey = {keys.getFirst()[0]};
    byte[] endKey = {(byte) (startKey[0] + 1)};
    List<byte[]> values = new ArrayList<>();
    try (EngineCursor cursor = engine.openCursor(KeySpace.LARGE_ROWS)) {
      boolean isValid =
          isReverse ? cursor.seekLast(startKey, endKey) : cursor.seek(startKey, endKey);
      while (isValid) {
        values.add(cursor.getValue());
        isValid = isReverse ? cursor.previous() : cursor.next();
      }
    }
    assertThat(values).containsExactlyElementsOf(keys);
  }

  /** The database has more tables than it keeps open. */
  private static void runCompaction(Path root) throws Exception {
    try (RocksDbResources resources =
            new RocksDbResources(RocksDbResources.MIN_MEMORY_BUDGET_BYTES, 20);
        RocksDbEngine engine = RocksDbEngine.openEngine(root.resolve("state"), resources);
        CompactRangeOptions options = new CompactRangeOptions()) {
      ColumnFamilyHandle family = engine.getColumnFamily(KeySpace.OUTCOMES);
      // Loading the classes of a compaction needs descriptors.
      writeTables(engine, 2);
      assertThat(engine.compactionGuard.compactColumnFamily(family, options)).isTrue();
      engine.translateException("compaction", new RocksDBException(""));
      engine.stopCompactions();
      writeTables(engine, 15);
      engine.resumeCompactions();
      String error =
          findErrorWithoutDescriptors(
              () -> engine.compactionGuard.compactColumnFamily(family, options));
      assertThat(error).contains("Too many open files");
      // The engine checks for failed jobs four times a second.
      Thread.sleep(1000);
      engine.checkFiles();
      assertThat(engine.compactionGuard.compactColumnFamily(family, options)).isTrue();
      assertThat(engine.get(KeySpace.OUTCOMES, new byte[1])).containsExactly(14);
    }
  }

  private static void writeTables(StorageEngine engine, int tableCount) {
    for (byte index = 0; index < tableCount; index++) {
      byte[] value = {index};
      engine.write(writer -> writer.put(KeySpace.OUTCOMES, new byte[1], value));
      engine.flush();
    }
  }

  private static void runFlush(Path root) throws Exception {
    try (RocksDbResources resources =
            new RocksDbResources(RocksDbResources.MIN_MEMORY_BUDGET_BYTES);
        StorageEngine engine = RocksDbEngine.openEngine(root.resolve("state"), resources)) {
      runWithoutDescriptors(
          () -> {
            engine.write(writer -> writer.put(KeySpace.ROWS, new byte[20], new byte[20]));
            engine.flush();
          });
    }
  }

  /** The flush opens a blob file while its table is open, so the shortage begins between both. */
  private static void runFlushWithOneDescriptor(Path root) throws Exception {
    try (RocksDbResources resources =
            new RocksDbResources(RocksDbResources.MIN_MEMORY_BUDGET_BYTES);
        StorageEngine engine = RocksDbEngine.openEngine(root.resolve("state"), resources)) {
      Runnable flush =
          () -> {
            engine.write(writer -> writer.put(KeySpace.LARGE_ROWS, new byte[20], new byte[20]));
            engine.flush();
          };
      // Loading the classes of a flush and of its failure needs descriptors.
      flush.run();
      Class.forName(StorageIoException.class.getName());
      FutureTask<Boolean> task = new FutureTask<>(flush, true);
      Thread thread = new Thread(task);
      List<FileInputStream> streams = new ArrayList<>();
      // A background thread may hold a descriptor during one attempt.
      for (int attemptIndex = 0; attemptIndex < 10; attemptIndex++) {
        streams.addAll(exhaustDescriptors());
        Thread.sleep(50);
      }
      streams.removeLast().close();
      thread.start();
      // A wait in DescriptorRetry may precede the table, so it must not end the shortage.
      thread.join(TimeUnit.SECONDS.toMillis(30));
      for (FileInputStream stream : streams) {
        stream.close();
      }
      task.get();
    }
  }

  private static void runFileOperations(Path root) throws Exception {
    LocalDirectory directory = LocalDirectory.openDirectory(root);
    runWithoutDescriptors(directory::listFiles);
    runWithoutDescriptors(() -> directory.createFile("file").close());
    runWithoutDescriptors(() -> directory.openFile("file").close());
    runWithoutDescriptors(directory::syncDirectory);
    runWithoutDescriptors(
        () -> {
          if (!root.resolve("tree").toFile().mkdir()) {
            throw new AssertionError("the directory was not deleted");
          }
          LocalDirectory.deleteTree(root.resolve("tree"));
        });
    try (RocksDbResources resources =
            new RocksDbResources(RocksDbResources.MIN_MEMORY_BUDGET_BYTES);
        StorageEngine engine = RocksDbEngine.openEngine(root.resolve("state"), resources)) {
      // Without a table, the step verifies the manifest.
      runWithoutDescriptors(() -> engine.scrubFile(ScrubPosition.START));
      engine.write(writer -> writer.put(KeySpace.ROWS, new byte[20], new byte[20]));
      engine.flush();
      runWithoutDescriptors(() -> engine.scrubFile(ScrubPosition.START));
    }
  }

  private static void runWithoutDescriptors(Runnable operation) throws Exception {
    runWithoutDescriptors(operation, () -> {});
  }

  private static void runWithoutDescriptors(Runnable operation, Runnable concurrentAction)
      throws Exception {
    // Loading a class from a directory needs a descriptor.
    operation.run();
    FutureTask<Boolean> task = new FutureTask<>(operation, true);
    Thread thread = new Thread(task);
    List<FileInputStream> streams = exhaustDescriptors();
    // A background thread may have held a descriptor, and one is enough for a flush.
    Thread.sleep(100);
    streams.addAll(exhaustDescriptors());
    thread.start();
    while (thread.isAlive() && !isAnyThreadWaitingForADescriptor()) {
      Thread.sleep(1);
    }
    concurrentAction.run();
    for (FileInputStream stream : streams) {
      stream.close();
    }
    task.get();
  }

  /** A flush waits on a thread of RocksDB. */
  private static boolean isAnyThreadWaitingForADescriptor() {
    return Thread.getAllStackTraces().entrySet().stream()
        .filter(entry -> entry.getKey().getState() == Thread.State.TIMED_WAITING)
        .flatMap(entry -> Arrays.stream(entry.getValue()))
        .anyMatch(frame -> frame.getClassName().equals(RETRY_CLASS_NAME));
  }

  private static List<FileInputStream> exhaustDescriptors() {
    List<FileInputStream> streams = new ArrayList<>();
    try {
      while (true) {
        streams.add(new FileInputStream("/dev/null"));
      }
    } catch (FileNotFoundException _) {
      return streams;
    }
  }
}
