package io.intervalkv.client.internal.snapshot;

import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.client.internal.attempt.Admission;
import io.intervalkv.client.internal.read.KeyRead;
import io.intervalkv.client.internal.read.RangeRead;
import io.intervalkv.client.internal.read.RangeResult;
import io.intervalkv.client.internal.read.ReadScope;
import io.intervalkv.client.internal.read.Values;
import io.intervalkv.client.internal.session.ClockLagRetry;
import io.intervalkv.client.internal.session.Replies;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.ReadResult;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** One read or scan outside a read-write transaction. Confined to the event loop. */
final class SnapshotCall extends ReadScope {
  private final long sessionVersion;
  private final List<Integer> silentShardIds;
  private final Admission admission;
  private final Consumer<SnapshotCall> operation;
  private final Consumer<Throwable> errorHandler;
  private List<Key> firstKeys = List.of();

  /**
   * @param operation runs again, with another instance, if its first reads are not admitted
   */
  SnapshotCall(
      Session session,
      long sessionVersion,
      List<Integer> silentShardIds,
      long deadlineNanos,
      TransactionOptions options,
      Admission admission,
      Consumer<SnapshotCall> operation,
      Consumer<Throwable> errorHandler) {
    super(session, deadlineNanos, options);
    this.sessionVersion = sessionVersion;
    this.silentShardIds = silentShardIds;
    this.admission = admission;
    this.operation = operation;
    this.errorHandler = errorHandler;
  }

  /** Runs the operation once it is admitted to the shards of {@code firstKeys}. */
  void startCall(List<Key> firstKeys) {
    this.firstKeys = firstKeys;
    if (admission.tryAdmit(firstKeys, key -> key)) {
      operation.accept(this);
      admission.finishFirstReads();
    } else {
      deferCall();
    }
  }

  private void deferCall() {
    var successor =
        new SnapshotCall(
            session,
            sessionVersion,
            silentShardIds,
            deadlineNanos,
            options,
            admission,
            operation,
            errorHandler);
    admission.deferAttempt(deadlineNanos, () -> successor.startCall(firstKeys), this::failCall);
  }

  @Override
  protected List<Integer> getSilentShardIds() {
    return silentShardIds;
  }

  /** Reads {@code keys} at a version or at {@link Request.Read#LATEST}. */
  void readKeys(List<Key> keys, long atVersion, Consumer<List<VersionedValue>> resultHandler) {
    VersionedValue[] values = new VersionedValue[keys.size()];
    Map<Integer, List<Integer>> indexesByShardId = new LinkedHashMap<>();
    for (int index = 0; index < values.length; index++) {
      indexesByShardId
          .computeIfAbsent(session.findShardId(keys.get(index)), shardId -> new ArrayList<>())
          .add(index);
    }
    if (keys.isEmpty()) {
      resultHandler.accept(List.of());
    }
    indexesByShardId.forEach(
        (shardId, indexes) ->
            new KeyRead(this, shardId, atVersion) {
              @Override
              protected boolean acceptResult(int index, ReadResult result) {
                int keyIndex = indexes.get(index);
                values[keyIndex] = Values.decodeRead(keys.get(keyIndex), result);
                return true;
              }

              @Override
              protected void finishRead() {
                if (!hasPendingRequests()) {
                  resultHandler.accept(Arrays.asList(values));
                }
              }
            }.startRead(indexes.stream().map(keys::get).toList(), null, 0));
  }

  /** Reads the first rows of the non-empty range of {@code query}. */
  void readRange(ScanQuery query, long atVersion, Consumer<RangeResult> resultHandler) {
    new RangeRead(
            this,
            query.range(),
            query.isReverse(),
            atVersion,
            query.limit(),
            /* isSizeLimited= */ true,
            key -> false)
        .startRead(null, resultHandler);
  }

  void failCall(RuntimeException failure) {
    errorHandler.accept(failure);
  }

  @Override
  protected void routeRequest(int shardId, Request request, ShardRequester.ReplyHandler handler) {
    ClockLagRetry.sendRead(
        session, shardId, request, admission.getPriority(), deadlineNanos, handler);
  }

  @Override
  public long getSessionVersion() {
    return sessionVersion;
  }

  @Override
  protected void handleRefusal(int shardId, Reply reply) {
    if (Replies.hasErrorCode(reply, ErrorCode.NOT_ADMITTED)) {
      deferCall();
    } else {
      errorHandler.accept(Replies.createRefusalException("the read", shardId, reply));
    }
  }

  @Override
  protected void handleListenerFailure(Throwable failure) {
    errorHandler.accept(failure);
  }

  @Override
  protected void handleTimeout(int shardId, String lastError) {
    errorHandler.accept(session.createTimeoutException("the read", shardId, lastError));
  }
}
