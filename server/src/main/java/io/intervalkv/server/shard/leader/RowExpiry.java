package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ScanRange;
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
import java.util.List;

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
    List<ExpiryEntry> dueEntries = new ArrayList<>();
    Key lastKey = page.lastKey();
    for (ScannedRow row : page.rows()) {
      ExpiryEntry entry = ExpiryEntry.decodeRow(row.value());
      if (entry.position().dueMicros() > elapsedMicros) {
        retainEntry(entry.position().dueMicros());
        lastKey = null;
        break;
      } else if (entry.expiryMicros() > nowMicros) {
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
    store.readRows(
        entries.stream().map(entry -> new RowQuery(entry.key(), Long.MAX_VALUE)).toList(),
        /* maxValueBytes= */ 0,
        /* maxTotalBytes= */ 0,
        rows -> runInTerm(() -> expireCurrentRows(entries, rows, callback)));
  }

  private void expireCurrentRows(
      List<ExpiryEntry> entries, List<StoredRow> rows, Runnable callback) {
    List<ExpiryEntry> currentEntries = new ArrayList<>();
    List<ExpiryEntry> doneEntries = new ArrayList<>();
    for (int row = 0; row < rows.size(); row++) {
      ExpiryEntry entry = entries.get(row);
      (rows.get(row).version() == entry.version() ? currentEntries : doneEntries).add(entry);
    }
    deleteRows(
        currentEntries,
        doneEntries,
        () ->
            log.appendCommand(
                    new ShardCommand.RemoveExpiries(
                        doneEntries.stream().map(ExpiryEntry::position).toList()))
                .runAfterApplied(() -> runInTerm(callback)));
  }

  /**
   * Adds the entries of the deleted rows to {@code doneEntries}. After a conflict it divides the
   * transaction, so that a key which stays held delays no other.
   */
  private void deleteRows(
      List<ExpiryEntry> entries, List<ExpiryEntry> doneEntries, Runnable callback) {
    if (entries.isEmpty()) {
      callback.run();
      return;
    }
    deleter.deleteRows(
        entries.stream()
            .map(entry -> new KeyAccess(entry.key(), entry.version(), true, null))
            .toList(),
        loopContext.getClusterMicros(),
        // With this age, the intents of later transactions cannot keep a row alive.
        /* startMicros= */ entries.getFirst().expiryMicros(),
        decision -> {
          if (decision instanceof ParticipantState.Committed) {
            loopContext.countEvent("row_expiries");
            doneEntries.addAll(entries);
            runInTerm(callback);
          } else if (decision == null || entries.size() == 1) {
            retainEntry(entries.getFirst().position().dueMicros());
            runInTerm(callback);
          } else {
            List<ExpiryEntry> first = entries.subList(0, entries.size() / 2);
            List<ExpiryEntry> second = entries.subList(first.size(), entries.size());
            runInTerm(
                () ->
                    deleteRows(
                        first, doneEntries, () -> deleteRows(second, doneEntries, callback)));
          }
        });
  }

  /** Leaves the stack of the store or of the reply, and drops {@code task} after the term. */
  private void runInTerm(Runnable task) {
    term.schedule(0, task);
  }
}
