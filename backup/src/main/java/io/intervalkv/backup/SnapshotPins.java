package io.intervalkv.backup;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.client.tooling.ToolAccess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Creates and releases the pin of a backup or an export, so that no interruption leaks it. */
final class SnapshotPins {
  /** Stored before the pin is requested, so that any later process can release it. */
  record RequestedPin(long clusterId, long pinId) {
    /** A release ignores the token's version. */
    SnapshotToken createReleaseToken() {
      return new SnapshotToken(clusterId, pinId, /* version= */ 1);
    }
  }

  interface PinWriter {
    /** Returns false if {@code pin} must not be used. */
    boolean tryWriteRequestedPin(RequestedPin pin) throws IOException;
  }

  private SnapshotPins() {}

  /** Pins a snapshot that includes no incomplete restore. */
  static PinnedSnapshot pinSnapshot(
      Database database, PinWriter writer, Duration pinDuration, TransferSettings settings)
      throws InterruptedException {
    PinnedSnapshot snapshot =
        Retries.callWithRetries(settings, () -> requestPin(database, writer, pinDuration));
    try {
      for (WriteJob job : Retries.callWithRetries(settings, () -> WriteJob.listJobs(snapshot))) {
        if (job.isRestore()) {
          throw new TransferException("the cluster has an " + job.describeJob());
        }
        settings.log().accept("warning: the snapshot includes an " + job.describeJob());
      }
      return snapshot;
    } catch (RuntimeException | InterruptedException exception) {
      snapshot.close();
      throw exception;
    }
  }

  /** Each call uses a new id, because the removal after a failed call may still be in flight. */
  private static PinnedSnapshot requestPin(
      Database database, PinWriter writer, Duration pinDuration) {
    long clusterId = database.getClusterMap().getClusterId();
    long pinId;
    try {
      do {
        pinId = ToolAccess.getAccess(database).createPinId();
      } while (!writer.tryWriteRequestedPin(new RequestedPin(clusterId, pinId)));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return ToolAccess.getAccess(database)
        .pinSnapshot(pinId, PinRenewal.computePinDuration(pinDuration));
  }

  /**
   * @param connector opens a session, which this method closes
   */
  static void releasePin(Supplier<Database> connector, SnapshotToken token, Consumer<String> log) {
    try (Database database = connector.get()) {
      releasePin(database, token, log);
    } catch (DatabaseException | IllegalArgumentException exception) {
      logRetainedPin(exception, log);
    }
  }

  static void releasePin(Database database, SnapshotToken token, Consumer<String> log) {
    try {
      database.openSnapshot(token).release();
    } catch (DatabaseException | IllegalArgumentException exception) {
      logRetainedPin(exception, log);
    }
  }

  private static void logRetainedPin(RuntimeException cause, Consumer<String> log) {
    log.accept("warning: the pin was not released, and will expire: " + cause.getMessage());
  }
}
