package io.intervalkv.verification.load;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Attempt.Read;
import io.intervalkv.verification.history.Attempt.Status;
import io.intervalkv.verification.history.Attempt.Write;
import io.intervalkv.verification.history.ViolationKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One attempt, which notes what it sends and receives. */
final class RecordedTransaction {
  private final Session session;
  private final Session.Invocation invocation;
  private final Transaction transaction;
  private final long id;
  private final long beginNanos;
  private final List<Read> reads = new ArrayList<>();
  private final Map<String, Write> writes = new LinkedHashMap<>();
  private @Nullable String transactionId;

  RecordedTransaction(
      Session session, Session.Invocation invocation, Transaction transaction, long beginNanos) {
    this.session = session;
    this.invocation = invocation;
    this.transaction = transaction;
    this.id = session.createId();
    this.beginNanos = beginNanos;
  }

  long getId() {
    return id;
  }

  /** Runs the request's body, after which the attempt is ready to commit. */
  void runBody() {
    invocation.request().body().accept(this);
    if (!writes.isEmpty()) {
      transactionId = transaction.getId().toString();
    }
  }

  Read read(String name) {
    return readAll(List.of(name)).getFirst();
  }

  List<Read> readAll(List<String> names) {
    List<Key> keys = names.stream().map(session.getKeySpace()::createKey).toList();
    return noteReads(names, timeCall("getAll", () -> transaction.getAllVersioned(keys)));
  }

  private List<Read> noteReads(List<String> names, List<VersionedValue> values) {
    List<Read> results = new ArrayList<>();
    for (int index = 0; index < names.size(); index++) {
      Read read = session.getKeySpace().decodeRead(names.get(index), values.get(index));
      Write write = writes.get(read.key());
      if (write == null) {
        reads.add(read);
      } else if (read.writerId() != (write.isDelete() ? Read.ABSENT : id)
          || read.amount() != write.amount()) {
        session
            .getRecorder()
            .recordAnomaly(
                ViolationKind.OWN_WRITE_MISSED,
                "attempt " + id + " got " + read + " after " + write);
      }
      results.add(read);
    }
    return results;
  }

  void put(String name, long amount) {
    KeySpace keySpace = session.getKeySpace();
    transaction.put(keySpace.createKey(name), KeySpace.encodeValue(name, id, amount));
    writes.put(name, new Write(name, keySpace.getShardId(name), false, amount));
  }

  void delete(String name) {
    KeySpace keySpace = session.getKeySpace();
    transaction.delete(keySpace.createKey(name));
    writes.put(name, new Write(name, keySpace.getShardId(name), true, 0));
  }

  /** Reads {@code names} and overwrites each, which links the new value to the previous one. */
  void incrementAll(List<String> names) {
    readAll(names).forEach(read -> put(read.key(), read.amount() + 1));
  }

  CommitResult commit() {
    return timeCall("commit", transaction::commit);
  }

  CompletableFuture<CommitResult> commitAsync() {
    return transaction.commitAsync();
  }

  void rollback() {
    transaction.rollback();
  }

  private <T> T timeCall(String method, Supplier<T> call) {
    return session.getRecorder().timeCall(method, invocation.request().timeout(), call);
  }

  /** Returns the attempt so far, ending now. */
  Attempt createAttempt(Status status, long version) {
    return new Attempt(
        id,
        invocation.requestId(),
        session.getNumber(),
        invocation.request().workload(),
        transactionId,
        invocation.token(),
        beginNanos,
        session.getRecorder().getNanos(),
        status,
        version,
        reads,
        List.copyOf(writes.values()));
  }
}
