package io.intervalkv.client.internal;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.TransactionAbortedException;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.ReadResult;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the keys of one attempt, and shows values only while all validity ranges overlap. Calls
 * that are pending together complete together, so concurrent calls are consistent too.
 */
final class ConsistentReader {
  private final Session session;
  private final int attemptNumber;
  private final long expiryNanos;
  private final List<KeyEntry> requestedEntries = new ArrayList<>();
  private final ArrayDeque<ReadCall> pendingCalls = new ArrayDeque<>();

  /** The session version at the start, raised to the highest {@code validFrom} that was read. */
  private long readVersion;

  /** Not above the {@code validThrough} of any entry. */
  private long minValidThrough = Long.MAX_VALUE;

  private int pendingRequestCount;
  private long deadlineNanos;
  private boolean isEnded;
  private @Nullable RuntimeException failure;

  ConsistentReader(Session session, long startVersion, int attemptNumber, long expiryNanos) {
    this.session = session;
    this.readVersion = startVersion;
    this.attemptNumber = attemptNumber;
    this.expiryNanos = expiryNanos;
  }

  /** Returns a version that the commit version must exceed. */
  long getReadVersion() {
    return readVersion;
  }

  /** Returns the exception that ended the attempt, if any. */
  @Nullable RuntimeException getFailure() {
    return failure;
  }

  void startCall(ReadCall call, long callDeadlineNanos) {
    if (failure != null || isEnded) {
      call.result.completeExceptionally(failure != null ? failure : createEndedException());
      return;
    }
    deadlineNanos = Math.min(callDeadlineNanos, expiryNanos);
    pendingCalls.add(call);
    List<KeyEntry> missingEntries = new ArrayList<>(call.entries.length);
    for (int index = 0; index < call.entries.length; index++) {
      KeyEntry entry = call.entries[index];
      if (call.values[index] == null && !entry.isRequested) {
        entry.isRequested = true;
        missingEntries.add(entry);
        requestedEntries.add(entry);
      }
    }
    readEntries(missingEntries, Request.Read.LATEST);
    completeCalls();
  }

  /** Fails the pending calls, because the attempt commits or rolls back. */
  void cancelCalls() {
    isEnded = true;
    if (!pendingCalls.isEmpty()) {
      fail(createEndedException());
    }
  }

  private static IllegalStateException createEndedException() {
    return new IllegalStateException("the transaction ended before this read completed");
  }

  private void completeCalls() {
    // A callback may start another call, so each iteration checks the state again.
    while (pendingRequestCount == 0 && !pendingCalls.isEmpty()) {
      if (minValidThrough < readVersion) {
        rereadLaggingEntries();
      } else {
        session.raiseVersion(minValidThrough == Long.MAX_VALUE ? 0 : readVersion);
        ReadCall call = pendingCalls.remove();
        call.result.complete(call.showValues());
      }
    }
  }

  private void rereadLaggingEntries() {
    List<KeyEntry> laggingEntries = new ArrayList<>();
    minValidThrough = Long.MAX_VALUE;
    for (KeyEntry entry : requestedEntries) {
      long validThrough = Objects.requireNonNull(entry.read).validThrough();
      if (validThrough < readVersion) {
        laggingEntries.add(entry);
      } else {
        minValidThrough = Math.min(minValidThrough, validThrough);
      }
    }
    readEntries(laggingEntries, readVersion);
  }

  private void readEntries(List<KeyEntry> entries, long atVersion) {
    if (entries.isEmpty()) {
      return;
    }
    if (session.isClosed() || session.getLoop().getMonotonicNanos() >= deadlineNanos) {
      failWithTimeout(session.findShardId(entries.get(0).key.getHashPosition()), "no time remains");
      return;
    }
    Map<Integer, ShardRead> readsByShardId = new LinkedHashMap<>();
    for (KeyEntry entry : entries) {
      readsByShardId
          .computeIfAbsent(
              session.findShardId(entry.key.getHashPosition()),
              shardId -> new ShardRead(shardId, atVersion))
          .entries
          .add(entry);
    }
    readsByShardId.values().forEach(ShardRead::sendRequest);
  }

  /** Returns false if the attempt aborted. */
  private boolean acceptResult(KeyEntry entry, ReadResult result) {
    if (entry.isShown && entry.read != null && entry.read.writeVersion() != result.writeVersion()) {
      abort(AbortReason.STALE_READ, entry.key, "");
      return false;
    }
    entry.read = result;
    readVersion = Math.max(readVersion, result.validFrom());
    minValidThrough = Math.min(minValidThrough, result.validThrough());
    return true;
  }

  private void failWithTimeout(int shardId, String lastError) {
    if (deadlineNanos == expiryNanos && session.getLoop().getMonotonicNanos() >= expiryNanos) {
      abort(AbortReason.TRANSACTION_TOO_OLD, null, Attempt.EXPIRY_DETAIL);
    } else {
      fail(session.createTimeoutException("the read", shardId, lastError));
    }
  }

  private void abort(AbortReason reason, @Nullable Key key, String detail) {
    fail(
        new TransactionAbortedException(
            new CommitResult.Aborted(reason, key, detail), attemptNumber));
  }

  private void fail(RuntimeException exception) {
    failure = exception;
    for (ReadCall call; (call = pendingCalls.poll()) != null; ) {
      call.result.completeExceptionally(exception);
    }
  }

  /** One request to one shard. */
  private final class ShardRead implements ShardRequester.ReplyHandler {
    private final int shardId;
    private final long atVersion;
    private final List<KeyEntry> entries = new ArrayList<>(2);

    ShardRead(int shardId, long atVersion) {
      this.shardId = shardId;
      this.atVersion = atVersion;
    }

    void sendRequest() {
      List<Key> keys = new ArrayList<>(entries.size());
      for (KeyEntry entry : entries) {
        keys.add(entry.key);
      }
      pendingRequestCount++;
      Request read = new Request.Read(Math.max(readVersion, session.getVersion()), atVersion, keys);
      session.getRouter().sendRequest(shardId, read, deadlineNanos, this);
    }

    @Override
    public void handleReply(Reply reply) {
      pendingRequestCount--;
      if (failure != null) {
        return;
      }
      if (!(reply instanceof Reply.ReadReply readReply)
          || readReply.results().isEmpty()
          || readReply.results().size() > entries.size()) {
        handleFailure(reply);
        return;
      }
      List<ReadResult> results = readReply.results();
      for (int index = 0; index < results.size(); index++) {
        if (!acceptResult(entries.get(index), results.get(index))) {
          return;
        }
      }
      if (results.size() < entries.size()) {
        readEntries(entries.subList(results.size(), entries.size()), atVersion);
      }
      completeCalls();
    }

    @Override
    public void handleTimeout(String lastError) {
      pendingRequestCount--;
      if (failure == null) {
        failWithTimeout(shardId, lastError);
      }
    }

    private void handleFailure(Reply reply) {
      ErrorCode code = reply instanceof Reply.Failure refusal ? refusal.code() : null;
      String detail =
          "shard " + shardId + " refused the read: " + Replies.describeUnexpected(reply);
      if (code == ErrorCode.SNAPSHOT_TOO_OLD) {
        abort(AbortReason.TRANSACTION_TOO_OLD, null, detail);
      } else if (code == ErrorCode.FUTURE_VERSION) {
        abort(AbortReason.FUTURE_VERSION, null, detail);
      } else {
        fail(new DatabaseException(detail));
      }
    }
  }
}
