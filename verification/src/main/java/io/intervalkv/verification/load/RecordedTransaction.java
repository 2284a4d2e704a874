package io.intervalkv.verification.load;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.LimitExceededException;
import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Attempt.Status;
import io.intervalkv.verification.history.Attempt.Write;
import io.intervalkv.verification.history.Attempt.WriteKind;
import io.intervalkv.verification.history.KeyNames;
import io.intervalkv.verification.history.ViolationKind;
import java.util.List;

/**
 * One attempt of a transaction. A counter must not be accessed after its put, nor added to after a
 * read that followed an add.
 */
final class RecordedTransaction extends RecordedView {
  private final TransactionCalls transaction;
  private boolean isForUpdate;

  RecordedTransaction(
      Session session,
      Session.Invocation invocation,
      TransactionCalls transaction,
      long beginNanos) {
    super(session, invocation, transaction, beginNanos);
    this.transaction = transaction;
  }

  /** Runs the body of {@code request}, after which the attempt is ready to commit. */
  void runBody(Request<RecordedTransaction> request) {
    request.body().accept(this);
    if (!writes.isEmpty()) {
      transactionId = transaction.getTransactionId();
    }
  }

  void setReadsForUpdate(boolean newIsForUpdate) {
    isForUpdate = newIsForUpdate;
  }

  @Override
  List<VersionedValue> readValues(List<Key> keys) {
    return isForUpdate ? transaction.readValuesForUpdate(keys) : super.readValues(keys);
  }

  void put(String name, long amount) {
    transaction.put(
        noteWrite(name, WriteKind.PUT, amount), KeySpace.encodeValue(name, getId(), amount));
  }

  void delete(String name) {
    transaction.delete(noteWrite(name, WriteKind.DELETE, 0));
  }

  void putCounter(String name, long amount) {
    transaction.putCounter(noteWrite(name, WriteKind.PUT_COUNTER, amount), amount);
  }

  void add(String name, long delta) {
    Write earlierAdd = writes.get(name);
    transaction.add(
        noteWrite(name, WriteKind.ADD, delta + (earlierAdd == null ? 0 : earlierAdd.amount())),
        delta,
        -KeyNames.COUNTER_BOUND,
        KeyNames.COUNTER_BOUND);
  }

  /** Makes a put that exceeds a size limit. It must be refused, and leave the attempt unchanged. */
  void putOversized(String name, int valueBytes) {
    try {
      transaction.put(keySpace.createKey(name), new byte[valueBytes]);
    } catch (LimitExceededException expected) {
      return;
    }
    recordAnomaly(
        ViolationKind.LIMIT_NOT_ENFORCED,
        "no exception for a name of %d bytes and a value of %d bytes"
            .formatted(name.length(), valueBytes));
  }

  private Key noteWrite(String name, WriteKind kind, long amount) {
    writes.put(name, new Write(name, keySpace.getShardId(name), kind, amount));
    return keySpace.createKey(name);
  }

  /** Reads {@code names} and overwrites each, which links the new value to the previous one. */
  void incrementAll(List<String> names) {
    readAll(names).forEach(read -> put(read.key(), read.amount() + 1));
  }

  CommitResult commit() {
    return timeCall("commit", transaction::commit);
  }

  /** Starts the commit and ignores its result. The attempt must use the Java client. */
  void startCommit() {
    ((ClientTransaction) transaction).startCommit();
  }

  void rollback() {
    transaction.rollback();
  }

  Attempt createAttempt(Status status, long version) {
    return createAttempt(status, version, null, null);
  }

  Attempt createAttempt(CommitResult result) {
    return switch (result) {
      case CommitResult.Committed(long version) -> createAttempt(Status.COMMITTED, version);
      case CommitResult.NoWrites _ -> createAttempt(Status.NO_WRITES, 0);
      case CommitResult.Unknown _ -> createAttempt(Status.UNKNOWN, 0);
      case CommitResult.Aborted aborted -> createAbortedAttempt(aborted);
    };
  }

  private Attempt createAbortedAttempt(CommitResult.Aborted result) {
    Key key = result.key();
    String name = key == null ? "" : KeySpace.getName(key);
    return switch (result.reason()) {
      case BOUND_VIOLATED ->
          createAttempt(Status.ABORTED, 0, null, new Attempt.Rejection(name, false));
      case COUNTER_ABSENT ->
          createAttempt(Status.ABORTED, 0, null, new Attempt.Rejection(name, true));
      case NOT_A_COUNTER -> {
        recordAnomaly(ViolationKind.UNJUSTIFIED_REJECTION, result.toString());
        yield createAttempt(Status.ABORTED, 0);
      }
      default -> createAttempt(Status.ABORTED, 0);
    };
  }
}
