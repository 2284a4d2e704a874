package io.intervalkv.simulation.workload;

import io.intervalkv.bench.history.TransactionRecord;
import io.intervalkv.bench.history.TransactionRecord.Outcome;
import io.intervalkv.bench.history.TransactionRecord.Read;
import io.intervalkv.bench.history.TransactionRecord.Write;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionId;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.runtime.SimulationFailure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Passes calls to one {@link Transaction}, and records what the application sees. */
final class RecordedAttempt {
  private final HistoryRecorder recorder;
  private final DataSet dataSet;
  private final Transaction transaction;
  private final long number;
  private final int sessionId;
  private final long startTime;
  private final List<Read> reads = new ArrayList<>();
  private final Map<Key, Long> firstReadTimes = new HashMap<>();
  private final Map<Key, Long> writtenValueIds = new LinkedHashMap<>();
  private @Nullable TransactionId id;
  private long endTime = TransactionRecord.NEVER;
  private Outcome outcome = Outcome.NOT_COMMITTED;
  private long commitVersion;

  RecordedAttempt(HistoryRecorder recorder, Transaction transaction, long number, int sessionId) {
    this.recorder = recorder;
    this.dataSet = recorder.getDataSet();
    this.transaction = transaction;
    this.number = number;
    this.sessionId = sessionId;
    this.startTime = recorder.advanceTime();
  }

  long getNumber() {
    return number;
  }

  Outcome getOutcome() {
    return outcome;
  }

  /** Fixes the id, and with it the home shard and the creation time. */
  TransactionId getId() {
    id = transaction.getId();
    return id;
  }

  /** Returns the id if {@link #getId} was called. */
  @Nullable TransactionId findId() {
    return id;
  }

  CompletableFuture<Void> readKeys(List<Key> keys) {
    long time = recorder.advanceTime();
    // A repeated read is answered by the client, so it is only as fresh as the first one.
    keys.forEach(key -> firstReadTimes.putIfAbsent(key, time));
    Map<Key, Long> earlierWrites = new HashMap<>(writtenValueIds);
    return transaction
        .getAllVersionedAsync(keys)
        .thenAccept(
            values -> {
              for (int index = 0; index < keys.size(); index++) {
                addRead(keys.get(index), values.get(index), earlierWrites.get(keys.get(index)));
              }
            });
  }

  void writeKey(Key key, long valueId) {
    writtenValueIds.put(key, valueId);
    if (valueId == TransactionRecord.ABSENT) {
      transaction.delete(key);
    } else {
      transaction.put(key, dataSet.encodeValue(valueId));
    }
  }

  /** From now on the attempt may commit, also if its client dies. */
  void beginCommit() {
    getId();
    outcome = writtenValueIds.isEmpty() ? Outcome.NOT_COMMITTED : Outcome.UNKNOWN;
  }

  /** Records what the client reported. Has no effect if the attempt has finished. */
  void finish(Outcome reportedOutcome, long reportedVersion) {
    if (endTime == TransactionRecord.NEVER) {
      outcome = reportedOutcome;
      commitVersion = reportedVersion;
      endTime = recorder.advanceTime();
      recorder.printLine(() -> "client" + sessionId + " finished " + id + " " + createRecord());
    }
  }

  void finishWithoutWrites() {
    if (!writtenValueIds.isEmpty()) {
      throw new SimulationFailure(
          "transaction " + number + " has writes, but its commit reported none");
    }
    finish(Outcome.NOT_COMMITTED, 0);
  }

  TransactionRecord createRecord() {
    List<Write> writes =
        writtenValueIds.entrySet().stream()
            .map(write -> new Write(dataSet.getKeys().indexOf(write.getKey()), write.getValue()))
            .toList();
    return new TransactionRecord(
        number, sessionId, startTime, endTime, outcome, commitVersion, reads, writes);
  }

  private void addRead(Key key, VersionedValue value, @Nullable Long ownValueId) {
    long valueId = dataSet.decodeValue(value.value());
    if (value.isOwnWrite() != (ownValueId != null)
        || (ownValueId != null && ownValueId != valueId)) {
      throw new SimulationFailure(
          "transaction %d wrote valueId=%s to key %s, and then read valueId=%d with writeVersion=%d"
              .formatted(number, ownValueId, key, valueId, value.writeVersion()));
    }
    if (ownValueId == null) {
      reads.add(
          new Read(
              dataSet.getKeys().indexOf(key),
              value.writeVersion(),
              valueId,
              Objects.requireNonNull(firstReadTimes.get(key))));
    }
  }
}
