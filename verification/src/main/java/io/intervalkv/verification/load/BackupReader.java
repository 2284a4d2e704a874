package io.intervalkv.verification.load;

import io.intervalkv.bench.cluster.LocalCluster;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Attempt.Read;
import io.intervalkv.verification.history.Attempt.Status;
import io.intervalkv.verification.history.ViolationKind;
import io.intervalkv.verification.load.ChildProcesses.CommandResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Runs {@code intervalkv backup}, and records its content as one read of all keys of the run. */
final class BackupReader {
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(45);
  private static final int MAX_COMMAND_COUNT = 4;

  /** An interruption, no connection, and SIGKILL. */
  private static final Set<Integer> INTERRUPTED_EXIT_CODES = Set.of(3, 4, 128 + 9);

  private final Load load;
  private final Recorder recorder;
  private final KeySpace keySpace;
  private final SplittableRandom random;
  private int backupCount;

  BackupReader(Load load, Recorder recorder, SplittableRandom random) {
    this.load = load;
    this.recorder = recorder;
    this.keySpace = load.pickSession(random).getKeySpace();
    this.random = random;
  }

  void readNextBackup() {
    try {
      Path parentDirectory = Files.createTempDirectory("intervalkv-verify-");
      try {
        recordBackup(parentDirectory.resolve("backup"));
      } finally {
        LocalCluster.deleteDirectory(parentDirectory);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void recordBackup(Path directory) throws IOException {
    long beginNanos = recorder.getNanos();
    if (!tryBackUp(directory)) {
      recordAttempt(beginNanos, List.of(), null);
      return;
    }
    BackupFiles files = new BackupFiles(directory);
    long version = files.readVersion();
    Map<String, Read> reads = new HashMap<>();
    files.visitRows(
        (key, value) -> {
          String name = KeySpace.getName(key);
          VersionedValue row = new VersionedValue(key, value, Read.NO_VERSION, version, version);
          if (key.getNamespace().startsWith(keySpace.namespace())
              && (!key.equals(keySpace.createKey(name))
                  || reads.put(name, keySpace.decodeRead(name, row)) != null)) {
            recorder.recordAnomaly(
                ViolationKind.WRONG_ROWS, "a backup has the repeated or foreign key " + key);
          }
        });
    for (String name : recorder.listWrittenKeys()) {
      reads.putIfAbsent(
          name,
          new Read(
              name, keySpace.getShardId(name), Read.ABSENT, 0, Read.NO_VERSION, version, version));
    }
    recordAttempt(beginNanos, List.copyOf(reads.values()), new Attempt.Snapshot(version, true, 0));
  }

  /** Slows down and kills every second backup, and resumes after any interruption. */
  private boolean tryBackUp(Path directory) {
    if (backupCount++ % 2 == 1) {
      runBackup(
          directory,
          Duration.ofMillis(random.nextInt(1000, 6000)),
          List.of("--max-rows-per-second", "1000"));
    }
    for (int count = 0; count < MAX_COMMAND_COUNT && !isComplete(directory); count++) {
      boolean hasStarted = Files.exists(directory.resolve("incomplete"));
      runBackup(directory, COMMAND_TIMEOUT, hasStarted ? List.of("--resume") : List.of());
      if (load.isStopped()) {
        break;
      }
    }
    if (!isComplete(directory)) {
      runBackup(directory, COMMAND_TIMEOUT, List.of("--abandon"));
    }
    return isComplete(directory);
  }

  private static boolean isComplete(Path directory) {
    return Files.exists(directory.resolve("manifest.json"));
  }

  private void runBackup(Path directory, Duration timeout, List<String> flags) {
    List<String> arguments =
        new ArrayList<>(
            List.of("backup", directory.toString(), "--connect", load.getConnectString()));
    arguments.addAll(flags);
    CommandResult result = ChildProcesses.runCommand(arguments, timeout);
    if (result.exitCode() == 0
        ? !isComplete(directory) && !flags.contains("--abandon")
        : !INTERRUPTED_EXIT_CODES.contains(result.exitCode())) {
      recorder.recordAnomaly(ViolationKind.UNDOCUMENTED_BEHAVIOR, arguments + " gave " + result);
    }
  }

  private void recordAttempt(
      long beginNanos, List<Read> reads, Attempt.@Nullable Snapshot snapshot) {
    int sessionNumber = load.createSessionNumber();
    long id = sessionNumber * Session.IDS_PER_SESSION;
    recorder.record(
        new Attempt(
            id,
            id,
            sessionNumber,
            Attempt.BACKUP,
            null,
            null,
            beginNanos,
            recorder.getNanos(),
            snapshot == null ? Status.ABORTED : Status.NO_WRITES,
            0,
            reads,
            List.of(),
            snapshot,
            null));
  }
}
