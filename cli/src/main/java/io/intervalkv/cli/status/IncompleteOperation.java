package io.intervalkv.cli.status;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import io.intervalkv.backup.WriteJob;
import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.PermissionDeniedException;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.status.ReplicaDetails;
import io.intervalkv.client.status.RestoreDetails;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A restore or an import that runs or was interrupted. The role monitor gets an empty path. */
record IncompleteOperation(String operation, String path, String advice) {
  /** Returns null if no restore has locked a shard, and the rows of the jobs cannot be read. */
  static @Nullable List<IncompleteOperation> listOperations(
      Database database, ClusterStatus status, boolean canReadRows) {
    Optional<RestoreDetails> lock = findRestoreLock(status);
    if (lock.isPresent()) {
      return List.of(convertLock(lock.get()));
    }
    if (!status.isServing() || !canReadRows) {
      return null;
    }
    TransactionOptions options =
        TransactionOptions.DEFAULT.withTimeout(DatabaseOptions.DEFAULT.statusTimeout());
    try {
      return WriteJob.listJobs(database.beginSnapshotTransaction(options)).stream()
          .map(IncompleteOperation::convertJob)
          .toList();
    } catch (DatabaseUnavailableException | PermissionDeniedException _) {
      return null;
    }
  }

  static Optional<RestoreDetails> findRestoreLock(ClusterStatus status) {
    return status.nodes().stream()
        .flatMap(report -> Stream.ofNullable(report.status()))
        .flatMap(node -> node.replicas().stream())
        .filter(replica -> replica.role() == ReplicaDetails.Role.LEADER)
        .flatMap(replica -> Stream.ofNullable(replica.restoreLock()))
        .max(Comparator.comparingLong(RestoreDetails::sequenceNumber));
  }

  private static IncompleteOperation convertLock(RestoreDetails lock) {
    if (lock.phase() == RestoreDetails.Phase.CHECKING && lock.path().isEmpty()) {
      return new IncompleteOperation(
          "restore", "", "the cluster refuses applications until a restore completes; start one");
    }
    return new IncompleteOperation(
        "restore",
        lock.path(),
        "the cluster refuses applications; if the command has ended, repeat it with "
            + (lock.phase() == RestoreDetails.Phase.DELETING
                ? "--abandon"
                : "--resume, or delete its rows with --abandon"));
  }

  private static IncompleteOperation convertJob(WriteJob job) {
    return new IncompleteOperation(
        job.operation(),
        job.path(),
        "if the command has ended, repeat it with --resume or --abandon");
  }

  String formatLine() {
    return "incomplete %s%s: %s".formatted(operation, path.isEmpty() ? "" : " of " + path, advice);
  }

  static JsonArray createJson(List<IncompleteOperation> operations) {
    JsonArray elements = new JsonArray();
    for (IncompleteOperation incomplete : operations) {
      JsonObject fields = new JsonObject();
      fields.addProperty("operation", incomplete.operation);
      fields.addProperty("path", incomplete.path);
      elements.add(fields);
    }
    return elements;
  }
}
