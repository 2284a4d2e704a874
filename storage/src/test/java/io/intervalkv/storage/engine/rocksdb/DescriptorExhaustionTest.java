package io.intervalkv.storage.engine.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import io.intervalkv.storage.file.ScrubPosition;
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
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs the file operations of a running node in a process that has no free descriptor. */
@EnabledOnOs(OS.LINUX)
class DescriptorExhaustionTest {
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
      value = "A read of a file that RocksDB cannot open fails, so the node restarts",
      withExceptions = AssertionError.class)
  void finishesAReadOnceADescriptorIsFree(@TempDir Path directory) throws Exception {
    runProcess(directory, "read");
    assertThat(readOutput(directory)).doesNotContainPattern("read failed: .*Too many open files");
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
      // An AssertionError would count as the expected failure.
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
      case "read" -> runRead(root);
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
