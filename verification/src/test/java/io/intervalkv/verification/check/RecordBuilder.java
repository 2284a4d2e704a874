package io.intervalkv.verification.check;

import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Attempt.Read;
import io.intervalkv.verification.history.Attempt.Status;
import io.intervalkv.verification.history.Attempt.Write;
import io.intervalkv.verification.history.Event;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Builds records. Unless a test says otherwise, all attempts overlap and have their own session.
 */
final class RecordBuilder {
  static final int SHARD_ID = 1;

  private final List<AttemptBuilder> attempts = new ArrayList<>();
  private final List<Event> otherEvents = new ArrayList<>();

  AttemptBuilder addAttempt(Status status, long version) {
    attempts.add(new AttemptBuilder(attempts.size() + 1, status, version));
    return attempts.getLast();
  }

  AttemptBuilder addCommit(long version) {
    return addAttempt(Status.COMMITTED, version);
  }

  AttemptBuilder addReader() {
    return addAttempt(Status.NO_WRITES, 0);
  }

  void addEvent(Event event) {
    otherEvents.add(event);
  }

  List<Event> buildEvents() {
    return Stream.concat(attempts.stream().map(AttemptBuilder::buildAttempt), otherEvents.stream())
        .toList();
  }

  Report checkRecord() {
    return HistoryChecker.checkEvents(buildEvents());
  }

  static final class AttemptBuilder {
    final long id;
    private final Status status;
    private final long version;
    private final List<Read> reads = new ArrayList<>();
    private final Map<String, Write> writes = new LinkedHashMap<>();
    private long requestId;
    private int session;
    private String workload = "test";
    private Attempt.Token token;
    private Attempt.Snapshot snapshot;
    private Attempt.Rejection rejection;
    private long beginNanos = 0;
    private long endNanos = 1000;

    private AttemptBuilder(int id, Status status, long version) {
      this.id = id;
      this.requestId = id;
      this.session = 1000 + id;
      this.status = status;
      this.version = version;
    }

    AttemptBuilder setTimes(long newBeginNanos, long newEndNanos) {
      beginNanos = newBeginNanos;
      endNanos = newEndNanos;
      return this;
    }

    AttemptBuilder setSession(int newSession) {
      session = newSession;
      return this;
    }

    AttemptBuilder setToken(int tokenSession, long timeNanos) {
      token = new Attempt.Token(tokenSession, timeNanos);
      return this;
    }

    AttemptBuilder setRequestId(long newRequestId) {
      requestId = newRequestId;
      return this;
    }

    AttemptBuilder setWorkload(String newWorkload) {
      workload = newWorkload;
      return this;
    }

    AttemptBuilder addPut(String key, long amount) {
      writes.put(key, new Write(key, SHARD_ID, Attempt.WriteKind.PUT, amount));
      return this;
    }

    AttemptBuilder setSnapshot(long snapshotVersion, boolean isPinned) {
      snapshot = new Attempt.Snapshot(snapshotVersion, isPinned);
      return this;
    }

    AttemptBuilder setRejection(String key, boolean isAbsent) {
      rejection = new Attempt.Rejection(key, isAbsent);
      return this;
    }

    AttemptBuilder addCounterPut(String key, long amount) {
      writes.put(key, new Write(key, SHARD_ID, Attempt.WriteKind.PUT_COUNTER, amount));
      return this;
    }

    AttemptBuilder addDelta(String key, long delta) {
      writes.put(key, new Write(key, SHARD_ID, Attempt.WriteKind.ADD, delta));
      return this;
    }

    /** Requires {@link #addDelta} for {@code key}. */
    AttemptBuilder addReadOfOwnAdd(String key, long amount) {
      writes.put(key, writes.get(key).withReadAmount(amount));
      return this;
    }

    AttemptBuilder addDelete(String key) {
      writes.put(key, new Write(key, SHARD_ID, Attempt.WriteKind.DELETE, 0));
      return this;
    }

    AttemptBuilder addRead(String key, AttemptBuilder writer) {
      Write write = writer.writes.get(key);
      return addRead(
          key,
          write.isDelete() ? Read.ABSENT : writer.id,
          write.amount(),
          writer.version,
          writer.version);
    }

    AttemptBuilder addInitialRead(String key) {
      return addRead(key, Read.ABSENT, 0, 0, 0);
    }

    AttemptBuilder addUnversionedAbsence(String key) {
      return addRead(key, Read.ABSENT, 0, Read.NO_VERSION, Read.NO_VERSION);
    }

    AttemptBuilder addRead(
        String key, long writerId, long amount, long writeVersion, long validThrough) {
      reads.add(
          new Read(key, SHARD_ID, writerId, amount, writeVersion, writeVersion, validThrough));
      return this;
    }

    /** Requires {@link #setSnapshot}. A row of a backup has no write version. */
    AttemptBuilder addBackupRow(String key, long writerId, long amount) {
      reads.add(
          new Read(
              key,
              SHARD_ID,
              writerId,
              amount,
              Read.NO_VERSION,
              snapshot.version(),
              snapshot.version()));
      return this;
    }

    private Attempt buildAttempt() {
      return new Attempt(
          id,
          requestId,
          session,
          workload,
          null,
          token,
          beginNanos,
          endNanos,
          status,
          version,
          reads,
          List.copyOf(writes.values()),
          snapshot,
          rejection);
    }
  }
}
