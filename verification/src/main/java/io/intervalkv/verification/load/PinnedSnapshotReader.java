package io.intervalkv.verification.load;

import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.client.EnumerationPage;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Attempt.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Holds one pinned snapshot at a time, and reads it repeatedly from other sessions. */
final class PinnedSnapshotReader implements AutoCloseable {
  private static final Duration PIN_DURATION = Duration.ofMinutes(15);
  private static final String WORKLOAD = "pinned-snapshot";

  private record Pin(Session owner, PinnedSnapshot snapshot, long beginNanos, long releaseNanos) {}

  private final Load load;
  private final Recorder recorder;
  private final SplittableRandom random;
  private final Duration holdDuration;
  private volatile @Nullable Pin pin;

  /** {@code holdDuration} must be well below {@link #PIN_DURATION}. */
  PinnedSnapshotReader(
      Load load, Recorder recorder, SplittableRandom random, Duration holdDuration) {
    this.load = load;
    this.recorder = recorder;
    this.random = random;
    this.holdDuration = holdDuration;
  }

  /** Pins a version if none is pinned, reads it once, and releases it when it is due. */
  void readNextSnapshot() {
    Pin currentPin = pin == null ? tryPin() : pin;
    pin = currentPin;
    if (currentPin != null) {
      readSnapshot(currentPin);
      if (recorder.getNanos() > currentPin.releaseNanos()) {
        close();
      }
    }
    Threads.sleep(Duration.ofMillis(random.nextInt(1000)));
  }

  private @Nullable Pin tryPin() {
    Session owner = load.pickSession(random);
    long beginNanos = recorder.getNanos();
    try {
      PinnedSnapshot snapshot =
          recorder.timeCall(
              "pinSnapshot",
              Session.DEFAULT_TIMEOUT,
              () -> owner.getDatabase().pinSnapshot(PIN_DURATION));
      return new Pin(owner, snapshot, beginNanos, beginNanos + holdDuration.toNanos());
    } catch (DatabaseUnavailableException unavailable) {
      return null;
    }
  }

  private void readSnapshot(Pin currentPin) {
    SnapshotToken token = SnapshotToken.parse(currentPin.snapshot().getToken().toString());
    PinnedSnapshot snapshot = load.pickSession(random).getDatabase().openSnapshot(token);
    Session owner = currentPin.owner();
    Session.Invocation invocation =
        new Session.Invocation(
            WORKLOAD, Session.DEFAULT_TIMEOUT, owner.createId(), TransactionOptions.DEFAULT, null);
    RecordedView view =
        new RecordedView(owner, invocation, new ClientReads(snapshot), currentPin.beginNanos());
    Status status =
        SnapshotReader.runReads(
            view,
            () -> {
              view.readAll(Workloads.pickChainKeys(random, currentPin.beginNanos()));
              view.noteRows(Workloads.listInvariantKeys(), enumerateRows(view, snapshot));
            });
    owner.recordAttempt(
        view.createAttempt(status, 0, new Attempt.Snapshot(token.version(), true, 0), null));
  }

  private List<VersionedValue> enumerateRows(RecordedView view, PinnedSnapshot snapshot) {
    String namespace = view.keySpace.getInvariantNamespace();
    List<VersionedValue> rows = new ArrayList<>();
    if (random.nextBoolean()) {
      snapshot.visitRows(namespace, rows::add);
      return rows;
    }
    Deque<EnumerationCursor> cursors = new ArrayDeque<>(snapshot.createCursors(namespace));
    while (!cursors.isEmpty()) {
      EnumerationCursor cursor = EnumerationCursor.parse(cursors.remove().toString());
      EnumerationPage page =
          view.timeCall("readPage", () -> snapshot.readPage(cursor, random.nextInt(1, 10)));
      rows.addAll(page.rows());
      page.nextCursor().ifPresent(cursors::add);
    }
    return rows;
  }

  /** Releases the current pin, if any. */
  @Override
  public void close() {
    Pin currentPin = pin;
    pin = null;
    if (currentPin != null) {
      currentPin.snapshot().close();
    }
  }
}
