package io.intervalkv.verification.load;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.Value;
import io.intervalkv.localcluster.LocalCluster;
import io.intervalkv.localcluster.LocalClusterException;
import io.intervalkv.localcluster.LocalClusterSettings;
import io.intervalkv.protocol.Key;
import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.ViolationKind;
import io.intervalkv.verification.load.ChildProcesses.CommandResult;
import io.intervalkv.verification.load.CopyReader.CompleteCopy;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Runs {@code restore} or {@code import} on a new temporary cluster, and records its rows. */
final class CopyLoader {
  private static final int SHARD_COUNT = 5;
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);

  private final Load load;
  private final Recorder recorder;
  private final IdempotentRequests idempotentRequests;
  private final Consumer<String> progress;

  CopyLoader(
      Load load,
      Recorder recorder,
      IdempotentRequests idempotentRequests,
      Consumer<String> progress) {
    this.load = load;
    this.recorder = recorder;
    this.idempotentRequests = idempotentRequests;
    this.progress = progress;
  }

  void loadCopy(CompleteCopy source) {
    String command = source.copy().getLoadCommand();
    progress.accept("final phase: " + command + " of version " + source.version());
    CopyRecorder copyRecorder = load.createCopyRecorder(command, source.beginNanos());
    try (LocalCluster cluster =
        LocalCluster.startTemporary(
            LocalClusterSettings.createWithFreePorts(1, SHARD_COUNT).withLoopCount(1))) {
      List<String> arguments =
          List.of(
              command,
              source.copy().path().toString(),
              "--unthrottled",
              "--connect",
              cluster.getConnectString());
      CommandResult result = ChildProcesses.runCommand(arguments, COMMAND_TIMEOUT);
      if (result.exitCode() == 0) {
        recordCluster(cluster, source, copyRecorder);
      } else {
        recorder.recordAnomaly(ViolationKind.UNDOCUMENTED_BEHAVIOR, arguments + " gave " + result);
      }
    } catch (LocalClusterException exception) {
      recorder.recordAnomaly(ViolationKind.NODE_FAILURE, command + " got " + exception);
    } catch (IOException | RuntimeException exception) {
      recorder.recordUnexpected(exception);
    }
  }

  private void recordCluster(LocalCluster cluster, CompleteCopy source, CopyRecorder copyRecorder)
      throws IOException {
    try (Database database =
        Database.connect(
            cluster.getConnectString(), DatabaseOptions.DEFAULT.withTimeout(CALL_TIMEOUT))) {
      copyRecorder.recordRows(
          source.version(), visitor -> visitRows(database, copyRecorder.keySpace(), visitor));
      if (copyRecorder.workload().equals(Attempt.RESTORE)) {
        idempotentRequests.repeatAfterRestore(database, source.version());
      }
    }
  }

  private static void visitRows(
      Database database, KeySpace keySpace, BiConsumer<Key, Value> visitor) {
    try (PinnedSnapshot snapshot = database.pinSnapshot(COMMAND_TIMEOUT)) {
      for (String namespace : List.of(keySpace.namespace(), keySpace.getInvariantNamespace())) {
        snapshot.visitRows(
            namespace, row -> visitor.accept(row.key(), Objects.requireNonNull(row.typedValue())));
      }
    }
  }
}
