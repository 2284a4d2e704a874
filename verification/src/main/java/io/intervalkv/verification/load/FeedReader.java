package io.intervalkv.verification.load;

import io.intervalkv.client.Change;
import io.intervalkv.client.ChangeFeeds;
import io.intervalkv.client.ChangePage;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.FeedCursor;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.protocol.Key;
import io.intervalkv.verification.history.ViolationKind;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps a copy of the run's rows from their change feeds alone, and compares it with a pinned
 * snapshot at a watermark. Each comparison uses another session. Thread-safe.
 */
final class FeedReader implements AutoCloseable {
  private static final String WORKLOAD = "feed";
  private static final Duration RETENTION = Duration.ofHours(1);
  private static final Duration PIN_DURATION = Duration.ofMinutes(2);
  private static final Duration WATERMARK_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_ATTEMPT_COUNT = 5;

  private final Load load;
  private final Recorder recorder;
  private final SplittableRandom random;
  private final Map<String, String> cursorsByNamespace = new TreeMap<>();

  /** The changes above {@link #copyVersion}, in the order of their arrival. */
  private final List<Change> pendingChanges = new ArrayList<>();

  /** The last change of each key through {@link #copyVersion}, deletes included. */
  private final Map<Key, Change> copy = new HashMap<>();

  private long copyVersion;
  private int comparisonCount;

  /** Creates the feeds. The namespaces of the run must still be empty. */
  FeedReader(Load load, Recorder recorder, SplittableRandom random) {
    this.load = load;
    this.recorder = recorder;
    this.random = random;
    Session session = load.pickSession(random);
    ChangeFeeds feeds = session.getDatabase().getFeeds();
    for (String namespace :
        List.of(load.getNamespace(), session.getKeySpace().getInvariantNamespace())) {
      cursorsByNamespace.put(namespace, createFeed(feeds, namespace).toString());
    }
  }

  /** A cold cluster, or one into which someone else injects faults, can exceed one timeout. */
  private static FeedCursor createFeed(ChangeFeeds feeds, String namespace) {
    for (int count = 1; ; count++) {
      try {
        feeds.createFeed(namespace, RETENTION);
        return feeds.createCursor(namespace);
      } catch (DatabaseUnavailableException exception) {
        if (count == MAX_ATTEMPT_COUNT) {
          throw exception;
        }
      }
    }
  }

  /** Returns false if the cluster was unavailable. */
  synchronized boolean compareNextWatermark() {
    Database database = load.pickSession(random).getDatabase();
    try (PinnedSnapshot pin = database.pinSnapshot(PIN_DURATION)) {
      SnapshotToken token = pin.getToken();
      long watermark = Long.MAX_VALUE;
      for (String namespace : cursorsByNamespace.keySet()) {
        watermark = Math.min(watermark, readChanges(database, namespace, token.version()));
      }
      applyChanges(watermark);
      // A pin keeps each later version readable too.
      compareRows(
          database.openSnapshot(new SnapshotToken(token.clusterId(), token.pinId(), watermark)));
      comparisonCount++;
      return true;
    } catch (DatabaseUnavailableException _) {
      return false;
    }
  }

  /** Compares once more, and records the copy as one read of every key of the run. */
  synchronized void recordFinalCopy(Consumer<String> progress) throws IOException {
    CopyRecorder copyRecorder = load.createCopyRecorder(WORKLOAD, recorder.getNanos());
    for (int count = 0; count < MAX_ATTEMPT_COUNT; count++) {
      if (compareNextWatermark()) {
        progress.accept("final phase: compared the feed at " + comparisonCount + " watermarks");
        copyRecorder.recordRows(
            copyVersion,
            visitor ->
                listRows()
                    .forEach(
                        row -> visitor.accept(row.key(), Objects.requireNonNull(row.value()))));
        return;
      }
    }
    copyRecorder.recordAbandonment();
  }

  /** Returns the feed's watermark, once it has reached {@code minVersion}. */
  private long readChanges(Database database, String namespace, long minVersion) {
    long deadlineNanos = recorder.getNanos() + WATERMARK_TIMEOUT.toNanos();
    FeedCursor cursor = FeedCursor.parse(Objects.requireNonNull(cursorsByNamespace.get(namespace)));
    while (cursor.getWatermark() < minVersion) {
      if (recorder.getNanos() > deadlineNanos) {
        throw new DatabaseUnavailableException("the watermark stays below " + minVersion);
      }
      ChangePage page = database.getFeeds().readChanges(cursor);
      for (Change change : page.changes()) {
        if (change.version() <= cursor.getWatermark()) {
          recorder.recordAnomaly(
              ViolationKind.WRONG_VERSION,
              change + " follows the watermark " + cursor.getWatermark());
        }
      }
      pendingChanges.addAll(page.changes());
      cursor = page.nextCursor();
      cursorsByNamespace.put(namespace, cursor.toString());
      if (page.isCaughtUp()) {
        Threads.sleep(POLL_INTERVAL);
      }
    }
    return cursor.getWatermark();
  }

  private void applyChanges(long watermark) {
    for (Change change : pendingChanges) {
      Change previous = change.version() <= watermark ? copy.put(change.key(), change) : null;
      if (previous != null && previous.version() >= change.version()) {
        recorder.recordAnomaly(ViolationKind.WRONG_VERSION, change + " follows " + previous);
      }
    }
    pendingChanges.removeIf(change -> change.version() <= watermark);
    copyVersion = watermark;
  }

  private Stream<Change> listRows() {
    return copy.values().stream().filter(change -> change.value() != null);
  }

  private void compareRows(PinnedSnapshot snapshot) {
    Set<Change> differences = listRows().collect(Collectors.toCollection(HashSet::new));
    for (String namespace : cursorsByNamespace.keySet()) {
      snapshot.visitRows(
          namespace,
          row -> {
            Change expected = new Change(row.key(), row.writeVersion(), row.typedValue());
            if (!differences.remove(expected)) {
              differences.add(expected);
            }
          });
    }
    if (!differences.isEmpty()) {
      recorder.recordAnomaly(
          ViolationKind.WRONG_ROWS,
          "at watermark %d, %d rows are only in the feed's copy or only in the snapshot, such as %s"
              .formatted(copyVersion, differences.size(), differences.iterator().next()));
    }
  }

  @Override
  public synchronized void close() {
    ChangeFeeds feeds = load.pickSession(random).getDatabase().getFeeds();
    for (String namespace : cursorsByNamespace.keySet()) {
      try {
        feeds.deleteFeed(namespace);
      } catch (DatabaseUnavailableException _) {
        // The run has reported the outage. The records of the feed still expire.
      }
    }
  }
}
