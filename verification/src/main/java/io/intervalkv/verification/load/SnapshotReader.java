package io.intervalkv.verification.load;

import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.SnapshotTooOldException;
import io.intervalkv.client.SnapshotTransaction;
import io.intervalkv.client.TransactionAbortedException;
import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Attempt.Status;
import io.intervalkv.verification.history.ViolationKind;
import java.util.OptionalLong;

/** Runs and records snapshot transactions. */
final class SnapshotReader {
  private SnapshotReader() {}

  static void runSnapshot(Session session, Request<RecordedView> request) {
    Session.Invocation invocation = session.createInvocation(request, session.createId());
    long beginNanos = session.getRecorder().getNanos();
    SnapshotTransaction transaction =
        session.getDatabase().beginSnapshotTransaction(invocation.options());
    RecordedView view =
        new RecordedView(
            session, invocation, new ClientReads(transaction, session.isAsync()), beginNanos);
    Status status = runReads(view, () -> request.body().accept(view));
    OptionalLong version = transaction.getVersion();
    Attempt.Snapshot snapshot =
        version.isEmpty() ? null : new Attempt.Snapshot(version.getAsLong(), false);
    session.recordAttempt(view.createAttempt(status, 0, snapshot, null));
  }

  /** Runs {@code reads} on a snapshot that is too young to have expired. */
  static Status runReads(RecordedView view, Runnable reads) {
    try {
      reads.run();
      return Status.NO_WRITES;
    } catch (DatabaseUnavailableException unavailable) {
      return Status.ABORTED;
    } catch (SnapshotTooOldException expiry) {
      view.recordAnomaly(ViolationKind.SNAPSHOT_EXPIRED, expiry.toString());
    } catch (TransactionAbortedException abort) {
      view.recordAnomaly(ViolationKind.SNAPSHOT_ABORTED, abort.toString());
    }
    return Status.ABORTED;
  }
}
