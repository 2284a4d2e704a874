package io.intervalkv.verification.load;

import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.client.EnumerationPage;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.client.SnapshotTooOldException;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Attempt.Status;
import io.intervalkv.verification.history.ViolationKind;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Holds one pinned snapshot at a time, and reads it repeatedly from other sessions. */
final class PinnedSnapshotReader implements AutoCloseable {
  private static final Duration INITIAL_PIN_DURATION = Duration.ofSeconds(5);
  private static final Duration RENEWED_PIN_DURATION = Duration.ofMinutes(15);

  /** How long a snapshot is read, and whether its pin is renewed to last that long. */
  enum Mode {
    BRIEF("pinned-snapshot", 0, true),
    /** Outlasts the initial pin, and the versions that shards keep without a pin. */
    RENEWED("pinned-snapshot", 100, true),
    /** The pin ends. Reads may then be refused, but must not return a wrong result. */
    EXPIRING("expiring-snapshot" + Attempt.PROBE_SUFFIX, 200, false);

    private final String workload;
    private final Duration holdDuration;
    private final boolean isRenewed;

    Mode(String workload, int holdSeconds, boolean isRenewed) {
      this.workload = workload;
      this.holdDuration = Duration.ofSeconds(holdSeconds);
      this.isRenewed = isRenewed;
    }
  }

  private record Pin(Session owner, PinnedSnapshot snapshot, long beginNanos, long releaseNanos) {}

  private final Load load;
  private final Recorder recorder;
  private final SplittableRandom random;
  private final Mode mode;
  private volatile @Nullable Pin pin;

  PinnedSnapshotReader(Load load, Recorder recorder, SplittableRandom random, Mode mode) {
    this.load = load;
    this.recorder = recorder;
    this.random = random;
    this.mode = mode;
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
    PinnedSnapshot snapshot = null;
    try {
      snapshot =
          recorder.timeCall(
              "pinSnapshot",
              Session.DEFAULT_TIMEOUT,
              () -> owner.getDatabase().pinSnapshot(INITIAL_PIN_DURATION));
      if (mode.isRenewed) {
        renewPin(snapshot);
      }
      return new Pin(owner, snapshot, beginNanos, beginNanos + mode.holdDuration.toNanos());
    } catch (DatabaseUnavailableException | SnapshotTooOldException failure) {
      if (failure instanceof SnapshotTooOldException) {
        recorder.recordAnomaly(ViolationKind.SNAPSHOT_EXPIRED, "a new pin got " + failure);
      }
      if (snapshot != null) {
        snapshot.close();
      }
      return null;
    }
  }

  private void renewPin(PinnedSnapshot snapshot) {
    recorder.timeCall(
        "renew",
        Session.DEFAULT_TIMEOUT,
        () -> {
          snapshot.renew(RENEWED_PIN_DURATION);
          return snapshot;
        });
  }

  private void readSnapshot(Pin currentPin) {
    SnapshotToken token = SnapshotToken.parse(currentPin.snapshot().getToken().toString());
    Session reader = load.pickSession(random);
    PinnedSnapshot snapshot = reader.getDatabase().openSnapshot(token);
    Session owner = currentPin.owner();
    Session.Invocation invocation =
        new Session.Invocation(
            mode.workload,
            Session.DEFAULT_TIMEOUT,
            owner.createId(),
            TransactionOptions.DEFAULT,
            null);
    RecordedView view =
        new RecordedView(
            owner,
            invocation,
            new ClientReads(snapshot, reader.isAsync()),
            currentPin.beginNanos());
    Status status = SnapshotReader.runReads(view, () -> readRows(view, snapshot, currentPin));
    owner.recordAttempt(
        view.createAttempt(status, 0, new Attempt.Snapshot(token.version(), true), null));
  }

  private void readRows(RecordedView view, PinnedSnapshot snapshot, Pin currentPin) {
    try {
      view.readAll(Workloads.pickChainKeys(random, currentPin.beginNanos()));
      view.noteRows(Workloads.listInvariantKeys(), enumerateRows(view, snapshot));
    } catch (SnapshotTooOldException expiry) {
      if (mode.isRenewed) {
        throw expiry;
      }
    }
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
