package io.intervalkv.server.shard;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.ReadResult;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.statemachine.Responder;
import io.intervalkv.storage.state.RowQuery;
import io.intervalkv.storage.state.StoredRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Serves one read request. It promises its version on each key at once, then waits for three
 * things: the barrier's commit, the undecided writers that held the keys, and the keys' latest
 * rows.
 */
final class ReadOperation implements Attempt.DecisionWaiter {
  /** Applies to the values from memory and to those from the store separately. */
  private static final int MAX_REPLY_VALUE_BYTES = Limits.MAX_VALUE_BYTES;

  private final LeaderContext context;
  private final KeyTable keyTable;
  private final RecoveryService recovery;
  private final Request.Read request;
  private final Responder responder;
  private final boolean isLatest;
  private final long version;
  private final KeyState[] states;
  private int pendingStepCount = 1;
  private @Nullable Key blockedKey;

  ReadOperation(
      LeaderContext context,
      KeyTable keyTable,
      RecoveryService recovery,
      Request.Read request,
      Responder responder) {
    this.context = context;
    this.keyTable = keyTable;
    this.recovery = recovery;
    this.request = request;
    this.responder = responder;
    this.isLatest = request.atVersion() == Request.Read.LATEST;
    this.version =
        isLatest
            ? Math.max(
                Math.max(context.loop.getClusterMicros(), context.getProposedMaxVersion()),
                request.sessionVersion())
            : request.atVersion();
    this.states = new KeyState[request.keys().size()];
  }

  void start() {
    for (int index = 0; index < states.length; index++) {
      KeyState state = keyTable.pinState(request.keys().get(index));
      states[index] = state;
      // Raised now: a writer that validates before the barrier commits must be ordered after it.
      state.raiseReadVersion(version);
      Attempt writer = state.writer;
      // A latest read waits for any writer, because its commit may be acknowledged already.
      if (writer != null && (isLatest || writer.getAccept().vote().lower() <= version)) {
        pendingStepCount++;
        recovery.waitForDecision(writer, this);
      }
    }
    // The commit of the barrier proves leadership, and binds later leaders to the promise.
    if (isLatest || version > context.applied.getMaxVersion()) {
      pendingStepCount++;
      context.raiseProposedMaxVersion(version);
      context.log.joinBarrier(version).runAfterApplied(this::finishStep);
    }
    keyTable.loadStates(states, this::finishStep);
  }

  @Override
  public void handleDecision() {
    finishStep();
  }

  @Override
  public void handleTimeout(Attempt writer) {
    for (KeyState state : states) {
      if (writer.equals(state.writer)) {
        blockedKey = state.key;
      }
    }
    finishStep();
  }

  private void finishStep() {
    if (--pendingStepCount > 0) {
      return;
    }
    if (blockedKey == null) {
      collectRows();
    } else {
      context.loop.countEvent("reads_blocked_too_long");
      responder.sendReply(
          new Reply.Failure(
              ErrorCode.OVERLOADED, "key " + blockedKey + " is held by an undecided transaction"));
    }
    for (KeyState state : states) {
      keyTable.unpinState(state);
    }
  }

  /** Takes the rows of a prefix of the keys from memory, and the missing ones from the store. */
  private void collectRows() {
    List<StoredRow> rows = new ArrayList<>(states.length);
    StoreLookup lookup = null;
    long valueBytes = 0;
    for (KeyState state : states) {
      StoredRow row = state.getLatestRow();
      boolean isSelected = isLatest || row.version() <= version;
      valueBytes += isSelected ? Math.max(row.valueLength(), 0) : 0;
      if (valueBytes > MAX_REPLY_VALUE_BYTES) {
        break;
      }
      if (!isSelected || (!row.isAbsent() && row.value() == null)) {
        if (lookup == null) {
          lookup = new StoreLookup(rows);
        }
        lookup.addQuery(state, isSelected ? Math.max(row.version(), version) : version);
      }
      rows.add(row);
    }
    if (lookup == null) {
      sendRows(rows);
    } else {
      lookup.finishStep();
    }
  }

  private void sendRows(List<StoredRow> rows) {
    // Checked last, because garbage collection may have passed the version while this read waited.
    long gcVersion = context.applied.getBounds().gcVersion();
    if (version < gcVersion) {
      context.loop.countEvent("reads_below_gc_version");
      responder.sendReply(
          new Reply.Failure(
              ErrorCode.SNAPSHOT_TOO_OLD,
              "version " + version + " is below the oldest readable version " + gcVersion));
      return;
    }
    List<ReadResult> results = new ArrayList<>(rows.size());
    for (StoredRow row : rows) {
      if (row.isAbsent() && row.version() <= gcVersion) {
        // Equal to the result after the tombstone is deleted.
        results.add(new ReadResult(null, 0, gcVersion, version));
      } else {
        // A row above the barrier is valid at its own version, whatever follows it.
        results.add(
            new ReadResult(
                row.value(), row.version(), row.version(), Math.max(row.version(), version)));
      }
    }
    responder.sendReply(new Reply.ReadReply(results));
  }

  /** Replaces the rows that memory cannot supply: superseded ones, and those with large values. */
  private final class StoreLookup {
    private final List<StoredRow> rows;
    private final List<RowQuery> queries = new ArrayList<>();
    private final List<Integer> rowIndexes = new ArrayList<>();
    private int pendingWriteCount = 1;

    StoreLookup(List<StoredRow> rows) {
      this.rows = rows;
    }

    /** Adds a query for the row that is appended to {@code rows} next. */
    void addQuery(KeyState state, long maxVersion) {
      queries.add(new RowQuery(state.key, maxVersion));
      rowIndexes.add(rows.size());
      pendingWriteCount++;
      Objects.requireNonNullElse(state.unwrittenBatch, context.inheritedBatch)
          .runAfterWritten(this::finishStep);
    }

    void finishStep() {
      if (--pendingWriteCount == 0) {
        context.loop.countEvent("reads_from_store");
        context.state.readRows(
            queries, Limits.MAX_VALUE_BYTES, MAX_REPLY_VALUE_BYTES, this::mergeRows);
      }
    }

    private void mergeRows(List<StoredRow> storedRows) {
      for (int index = 0; index < storedRows.size(); index++) {
        StoredRow row = storedRows.get(index);
        if (!row.isAbsent() && row.value() == null) {
          sendRows(rows.subList(0, rowIndexes.get(index)));
          return;
        }
        rows.set(rowIndexes.get(index), row);
      }
      sendRows(rows);
    }
  }
}
