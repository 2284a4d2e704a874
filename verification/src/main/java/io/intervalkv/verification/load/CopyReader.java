package io.intervalkv.verification.load;

import io.intervalkv.protocol.file.FileTrees;
import io.intervalkv.verification.history.ViolationKind;
import io.intervalkv.verification.load.ChildProcesses.CommandResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code intervalkv backup} or {@code export}, records each result, and keeps the files of the
 * last one. Thread-safe.
 */
final class CopyReader implements AutoCloseable {
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(45);
  private static final int MAX_COMMAND_COUNT = 4;

  /** An interruption, no connection, and SIGKILL. */
  private static final Set<Integer> INTERRUPTED_EXIT_CODES = Set.of(3, 4, 128 + 9);

  /** A copy in the temporary {@code directory}, whose command started after {@code beginNanos}. */
  record CompleteCopy(Path directory, ClusterCopy copy, long version, long beginNanos) {}

  private final Load load;
  private final Recorder recorder;
  private final SplittableRandom random;
  private final Function<Path, ClusterCopy> copyFactory;
  private int copyCount;
  private @Nullable CompleteCopy lastCopy;
  private boolean isClosed;

  CopyReader(
      Load load,
      Recorder recorder,
      SplittableRandom random,
      Function<Path, ClusterCopy> copyFactory) {
    this.load = load;
    this.recorder = recorder;
    this.random = random;
    this.copyFactory = copyFactory;
  }

  /** After the load has stopped, only a first copy is still made. */
  synchronized void readNextCopy() {
    if (isClosed || (load.isStopped() && lastCopy != null)) {
      return;
    }
    try {
      Path directory = Files.createTempDirectory("intervalkv-verify-");
      try {
        recordCopy(directory);
      } finally {
        if (lastCopy == null || !lastCopy.directory().equals(directory)) {
          FileTrees.deleteTree(directory);
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Waits for a copy in progress. */
  synchronized Optional<CompleteCopy> findLastCopy() {
    return Optional.ofNullable(lastCopy);
  }

  private void recordCopy(Path directory) throws IOException {
    ClusterCopy copy = copyFactory.apply(directory.resolve("copy"));
    CopyRecorder copyRecorder =
        load.createCopyRecorder(copy.getCreateCommand(), recorder.getNanos());
    OptionalLong version = createCopy(copy);
    if (version.isEmpty()) {
      copyRecorder.recordAbandonment();
      return;
    }
    copyRecorder.recordRows(version.getAsLong(), copy);
    deleteLastCopy();
    lastCopy = new CompleteCopy(directory, copy, version.getAsLong(), copyRecorder.beginNanos());
  }

  /**
   * Slows down and kills every second command, and resumes after any interruption. Returns the
   * version of the copy, or nothing if it was abandoned.
   */
  private OptionalLong createCopy(ClusterCopy copy) throws IOException {
    String output = "";
    if (copyCount++ % 2 == 1) {
      output =
          runCommand(
              copy,
              Duration.ofMillis(random.nextInt(1000, 6000)),
              List.of("--max-rows-per-second", "1000"));
    }
    for (int count = 0; count < MAX_COMMAND_COUNT && !copy.isComplete(); count++) {
      output =
          runCommand(copy, COMMAND_TIMEOUT, copy.hasCheckpoint() ? List.of("--resume") : List.of());
      if (load.isStopped()) {
        break;
      }
    }
    if (copy.isComplete()) {
      return copy.readVersion(output);
    }
    runCommand(copy, COMMAND_TIMEOUT, List.of("--abandon"));
    return OptionalLong.empty();
  }

  /** Returns the output of the command. */
  private String runCommand(ClusterCopy copy, Duration timeout, List<String> flags) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                copy.getCreateCommand(),
                copy.path().toString(),
                "--connect",
                load.getConnectString()));
    arguments.addAll(flags);
    CommandResult result = ChildProcesses.runCommand(arguments, timeout);
    if (result.exitCode() == 0
        ? !copy.isComplete() && !flags.contains("--abandon")
        : !INTERRUPTED_EXIT_CODES.contains(result.exitCode())) {
      recorder.recordAnomaly(ViolationKind.UNDOCUMENTED_BEHAVIOR, arguments + " gave " + result);
    }
    return result.output();
  }

  private void deleteLastCopy() {
    if (lastCopy != null) {
      FileTrees.deleteTree(lastCopy.directory());
      lastCopy = null;
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    deleteLastCopy();
  }
}
