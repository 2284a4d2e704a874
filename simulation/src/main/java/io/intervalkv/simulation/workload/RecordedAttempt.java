package io.intervalkv.simulation.workload;

import io.intervalkv.client.ReadView;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionId;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.history.TransactionRecord;
import io.intervalkv.history.TransactionRecord.Add;
import io.intervalkv.history.TransactionRecord.Outcome;
import io.intervalkv.history.TransactionRecord.Read;
import io.intervalkv.history.TransactionRecord.Write;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.runtime.SimulationFailure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Passes calls to one transaction or snapshot, and records what the application sees. */
final class RecordedAttempt {
  private final HistoryRecorder recorder;
  private final DataSet dataSet;
  private final ReadView view;
  private final long number;
  private final int sessionId;
  private final long startTime;
  private final ReadRecorder readRecorder;
  private final Map<Key, OwnWrite> ownWrites = new LinkedHashMap<>();
  private @Nullable Write idempotencyWrite;
  private @Nullable TransactionId id;
  private long endTime = TransactionRecord.NEVER;
  private Outcome outcome = Outcome.NOT_COMMITTED;
  private long commitVersion;

  RecordedAttempt(
      HistoryRecorder recorder, ReadView view, long number, int sessionId, long startTime) {
    this.recorder = recorder;
    this.dataSet = recorder.getDataSet();
    this.view = view;
    this.number = number;
    this.sessionId = sessionId;
    this.startTime = startTime;
    this.readRecorder = new ReadRecorder(dataSet, number);
  }

  long getNumber() {
    return number;
  }

  Outcome getOutcome() {
    return outcome;
  }

  Transaction getTransaction() {
    return (Transaction) view;
  }

  /** Fixes the id, and with it the home shard and the creation time. */
  TransactionId getId() {
    id = getTransaction().getId();
    return id;
  }

  /** Returns the id if {@link #getId} was called. */
  @Nullable TransactionId findId() {
    return id;
  }

  CompletableFuture<Void> readKeys(List<Key> updateKeys, List<Key> plainKeys) {
    List<Key> keys = Stream.concat(updateKeys.stream(), plainKeys.stream()).toList();
    readRecorder.beginRead(keys, recorder.advanceTime());
    Map<Key, OwnWrite> earlierWrites = Map.copyOf(ownWrites);
    return (updateKeys.isEmpty()
            ? view.getAllVersionedAsync(keys)
            : getTransaction().getAllVersionedForUpdateAsync(updateKeys, plainKeys))
        .thenAccept(
            values -> {
              for (int index = 0; index < keys.size(); index++) {
                readRecorder.addValue(
                    keys.get(index), values.get(index), earlierWrites.get(keys.get(index)));
              }
            });
  }

  /** Scans until the end of the range, or for {@code pageCount} pages. */
  CompletableFuture<Void> scanRange(ScanQuery query, int pageCount) {
    long scanTime = recorder.advanceTime();
    Map<Key, OwnWrite> earlierWrites = Map.copyOf(ownWrites);
    return view.scanAsync(query)
        .thenCompose(
            page -> {
              readRecorder.addPage(query, scanTime, page, earlierWrites);
              return page.continuation()
                  .filter(_ -> pageCount > 1)
                  .map(rest -> scanRange(rest, pageCount - 1))
                  .orElseGet(CompletableFuture::allOf);
            });
  }

  /** Records that {@code enumeration} returns each row of {@code namespace} once. */
  CompletableFuture<Void> recordEnumeration(
      String namespace, Supplier<CompletableFuture<List<VersionedValue>>> enumeration) {
    readRecorder.beginRead(dataSet.getKeys(), recorder.advanceTime());
    return enumeration
        .get()
        .thenAccept(
            rows ->
                readRecorder.addRows(key -> key.getNamespace().equals(namespace), rows, Map.of()));
  }

  /** Skips a key with an add: a failure of an overwritten add could not be attributed. */
  void writeKey(Key key, long valueId, boolean isCounter) {
    if (ownWrites.getOrDefault(key, OwnWrite.NONE).add() != null) {
      return;
    }
    ownWrites.put(
        key, new OwnWrite(new Write(dataSet.getKeyNumber(key), valueId, isCounter), null));
    if (isCounter) {
      getTransaction().putCounter(key, valueId);
    } else if (valueId == TransactionRecord.ABSENT) {
      getTransaction().delete(key);
    } else {
      getTransaction().put(key, dataSet.encodeValue(valueId));
    }
  }

  /** Skips an add whose sum with the earlier ones overflows. */
  void addToCounter(Key key, Add add) {
    OwnWrite combined = ownWrites.getOrDefault(key, OwnWrite.NONE).withAdd(add);
    if (combined != null) {
      ownWrites.put(key, combined);
      getTransaction().add(key, add.delta(), add.min(), add.max());
    }
  }

  /** Records the client's answer that the add to {@code key} cannot be applied. */
  void recordFailedAdd(Key key) {
    OwnWrite ownWrite = ownWrites.getOrDefault(key, OwnWrite.NONE);
    Add add = ownWrite.add();
    if (add != null && ownWrite.overwrite() == null) {
      recorder.getHistory().addFailedAdd(number, add);
    } else if (!ownWrite.hasLocalFailure()) {
      throw new SimulationFailure("transaction " + number + " reported the failure of " + ownWrite);
    }
  }

  /** The body runs only if the row of its idempotency key is absent, and its commit writes that. */
  void useIdempotencyRow(long keyNumber) {
    readRecorder.reads.add(new Read(keyNumber, 0, TransactionRecord.ABSENT));
    idempotencyWrite = new Write(keyNumber, number);
  }

  private boolean hasWrites() {
    return !ownWrites.isEmpty() || idempotencyWrite != null;
  }

  /** From now on the attempt may commit, also if its client dies. */
  void beginCommit() {
    getId();
    outcome = hasWrites() ? Outcome.UNKNOWN : Outcome.NOT_COMMITTED;
  }

  /** Records what the client reported. Has no effect if the attempt has finished. */
  void finish(Outcome reportedOutcome, long reportedVersion) {
    if (reportedOutcome == Outcome.COMMITTED
        && ownWrites.values().stream().anyMatch(OwnWrite::hasLocalFailure)) {
      throw new SimulationFailure(
          "transaction " + number + " committed a failing add: " + ownWrites);
    }
    if (endTime == TransactionRecord.NEVER) {
      outcome = reportedOutcome;
      commitVersion = reportedVersion;
      endTime = recorder.advanceTime();
      recorder.printLine(() -> "client" + sessionId + " finished " + id + " " + createRecord());
    }
  }

  void finishWithoutWrites() {
    if (hasWrites()) {
      throw new SimulationFailure(
          "transaction " + number + " has writes, but its commit reported none");
    }
    finish(Outcome.NOT_COMMITTED, 0);
  }

  TransactionRecord createRecord() {
    List<Write> writes = new ArrayList<>();
    List<Add> adds = new ArrayList<>();
    for (OwnWrite ownWrite : ownWrites.values()) {
      Write result = ownWrite.computeResult();
      if (result != null) {
        writes.add(result);
      } else if (ownWrite.add() != null) {
        adds.add(ownWrite.add());
      }
    }
    if (idempotencyWrite != null) {
      writes.add(idempotencyWrite);
    }
    return new TransactionRecord(
        number,
        sessionId,
        startTime,
        endTime,
        outcome,
        commitVersion,
        readRecorder.reads,
        writes,
        adds,
        readRecorder.scans);
  }
}
