package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.ScannedRow;
import io.intervalkv.protocol.runtime.ScopedEventLoop;
import io.intervalkv.server.shard.ShardSettings;
import io.intervalkv.server.shard.concurrency.CommandLog;
import io.intervalkv.server.shard.replicated.ExpiryEntry;
import io.intervalkv.server.shard.replicated.ExpiryIndex;
import io.intervalkv.server.shard.replicated.ShardCommand;
import io.intervalkv.server.shard.replicated.ShardStateMachine;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.storage.state.PageLimits;
import io.intervalkv.storage.state.RowPage;
import io.intervalkv.storage.state.RowQuery;
import io.intervalkv.storage.state.ShardState;
import io.intervalkv.storage.state.StoredRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the rows whose TTL has passed on both the cluster time and the elapsed time, so that no
 * jump of a clock deletes one early. A pass reads the due entries of the {@link ExpiryIndex}, one
 * page at a time. Without an entry, there is no timer and no read. See journal/row-ttl.md.
 */
final class RowExpiry {
  private static final PageLimits PAGE_LIMITS = new PageLimits(1000, 256 << 10);

  /** Each pass makes the store write its buffer, so passes are not more frequent. */
  private static final int PASSES_PER_MAINTENANCE_INTERVAL = 2;

  private final LoopContext loopContext;
  private final ScopedEventLoop term;
  private final ShardState store;
  private final ShardStateMachine stateMachine;
  private final ExpiryIndex index;
  private final CommandLog log;
  private final RetentionClockDriver retentionClock;
  private final RowDeleter deleter;
  private final long intervalNanos;

  /** At or below the due time of each entry that the running pass will not visit. */
  private long nextDueMicros;

  /** Whether a pass runs or is scheduled. */
  private boolean isActive;

  RowExpiry(
      LoopContext loopContext,
      ScopedEventLoop term,
      ShardSettings settings,
      ShardState store,
      ShardStateMachine stateMachine,
      CommandLog log,
      RetentionClockDriver retentionClock,
      RowDeleter deleter) {
    this.loopContext = loopContext;
    this.term = term;
    this.store = store;
    this.stateMachine = stateMachine;
    this.index = stateMachine.getExpiries();
    this.log = log;
    this.retentionClock = retentionClock;
    this.deleter = deleter;
    this.intervalNanos = settings.maintenanceInterval().toNanos() / PASSES_PER_MAINTENANCE_INTERVAL;
    this.nextDueMicros = index.getNextSequence() == 0 ? ExpiryIndex.NO_DUE_TIME : 0;
  }

  /** Must be called after each applied entry. */
  void scheduleNewEntries() {
    retainEntry(index.takeMinNewDueMicros());
    if (!isActive && nextDueMicros != ExpiryIndex.NO_DUE_TIME) {
      isActive = true;
      term.schedule(intervalNanos, this::startPass);
    }
  }

  private void retainEntry(long dueMicros) {
    nextDueMicros = Math.min(nextDueMicros, dueMicros);
  }

  private void startPass() {
    long elapsedMicros = retentionClock.getElapsedMicros();
    if (nextDueMicros > elapsedMicros || stateMachine.getRestore().isLocked()) {
      finishPass();
      return;
    }
    ExpiryEntry.Position start = new ExpiryEntry.Position(nextDueMicros, 0);
    nextDueMicros = ExpiryIndex.NO_DUE_TIME;
    readPage(index.createRange(start), elapsedMicros);
  }

  private void finishPass() {
    isActive = false;
    scheduleNewEntries();
  }

  private void readPage(ScanRange range, long elapsedMicros) {
    store.scanRows(
        range,
        Long.MAX_VALUE,
        /* isReverse= */ false,
        PAGE_LIMITS,
        page -> runInTerm(() -> processPage(range, page, elapsedMicros)));
  }

  private void processPage(ScanRange range, RowPage page, long elapsedMicros) {
    long nowMicros = loopContext.getPastClusterMicros();
    // The cluster time stays ahead after the wall clocks were.
    long wallMicros = Math.min(nowMicros, loopContext.getEventLoop().getWallClockMicros());
    List<ExpiryEntry> dueEntries = new ArrayList<>();
    Key lastKey = page.lastKey();
    for (ScannedRow row : page.rows()) {
      ExpiryEntry entry = ExpiryEntry.decodeRow(row.value());
      if (entry.position().dueMicros() > elapsedMicros) {
        retainEntry(entry.position().dueMicros());
        lastKey = null;
        break;
      } else if (entry.expiryMicros() > (entry.isAbsolute() ? wallMicros : nowMicros)) {
        retainEntry(entry.position().dueMicros());
      } else {
        dueEntries.add(entry);
      }
    }
    if (lastKey == null) {
      expireEntries(dueEntries, this::finishPass);
    } else {
      byte[] lastSort = lastKey.getSort();
      ScanRange nextRange =
          new ScanRange(
              range.partition(), Arrays.copyOf(lastSort, lastSort.length + 1), range.endSort());
      expireEntries(dueEntries, () -> readPage(nextRange, elapsedMicros));
    }
  }

  /** Runs {@code callback} once the index lacks those of {@code entries} that are done. */
  private void expireEntries(List<ExpiryEntry> entries, Runnable callback) {
    if (entries.isEmpty()) {
      callback.run();
      return;
    }
    new Deletion(callback).loadRows(entries, /* maxValueBytes= */ 0);
  }

  /** Deletes the rows of one page of due entries. */
  private final class Deletion {
    /** The entries that apply to the present row of their key, with the version of that row. */
    private final Map<Key, ExpiryEntry> currentEntries = new LinkedHashMap<>();

    private final List<ExpiryEntry> doneEntries = new ArrayList<>();
    private final Runnable callback;
    private int pendingCount;

    Deletion(Runnable callback) {
      this.callback = callback;
    }

    /** Only a row that was written again needs its value, which may have kept the expiry time. */
    void loadRows(List<ExpiryEntry> entries, int maxValueBytes) {
      store.readRows(
          entries.stream().map(entry -> new RowQuery(entry.key(), Long.MAX_VALUE)).toList(),
          maxValueBytes,
          /* maxTotalBytes= */ maxValueBytes,
          rows -> runInTerm(() -> compareRows(entries, rows)));
    }

    private void compareRows(List<ExpiryEntry> entries, List<StoredRow> rows) {
      List<ExpiryEntry> unloadedEntries = new ArrayList<>();
      for (int index = 0; index < rows.size(); index++) {
        ExpiryEntry entry = entries.get(index);
        StoredRow row = rows.get(index);
        byte[] value = row.value();
        if (row.version() == entry.version()
            || (value != null
                && TaggedValues.isExpiring(value)
                && TaggedValues.decodeExpiry(value) == entry.expiryMicros())) {
          if (currentEntries.putIfAbsent(entry.key(), entry.withVersion(row.version())) != null) {
            retainEntry(entry.position().dueMicros());
          }
        } else if (row.isAbsent() || value != null) {
          doneEntries.add(entry);
        } else {
          unloadedEntries.add(entry);
        }
      }
      if (!unloadedEntries.isEmpty()) {
        loadRows(unloadedEntries, TaggedValues.MAX_TAGGED_BYTES);
      } else if (currentEntries.isEmpty()) {
        removeDoneEntries();
      } else {
        pendingCount = 1;
        deleteRows(List.copyOf(currentEntries.values()));
      }
    }

    /**
     * After a conflict this divides the transaction, and runs both halves at once, so that keys
     * which stay held delay no other.
     */
    private void deleteRows(List<ExpiryEntry> entries) {
      deleter.deleteRows(
          entries.stream()
              .map(entry -> new KeyAccess(entry.key(), entry.version(), true, null))
              .toList(),
          loopContext.getClusterMicros(),
          // With this age, the intents of later transactions cannot keep a row alive.
          /* startMicros= */ entries.getFirst().expiryMicros(),
          decision -> runInTerm(() -> handleDecision(entries, decision)));
    }

    private void handleDecision(List<ExpiryEntry> entries, @Nullable Decision decision) {
      if (decision instanceof ParticipantState.Committed) {
        loopContext.countEvent("row_expiries");
        doneEntries.addAll(entries);
      } else if (decision == null || entries.size() == 1) {
        entries.forEach(entry -> retainEntry(entry.position().dueMicros()));
      } else {
        pendingCount += 2;
        deleteRows(entries.subList(0, entries.size() / 2));
        deleteRows(entries.subList(entries.size() / 2, entries.size()));
      }
      if (--pendingCount == 0) {
        removeDoneEntries();
      }
    }

    private void removeDoneEntries() {
      log.appendCommand(
              new ShardCommand.RemoveExpiries(
                  doneEntries.stream().map(ExpiryEntry::position).toList()))
          .runAfterApplied(() -> runInTerm(callback));
    }
  }

  /** Leaves the stack of the store or of the reply, and drops {@code task} after the term. */
  private void runInTerm(Runnable task) {
    term.schedule(0, task);
  }
}
