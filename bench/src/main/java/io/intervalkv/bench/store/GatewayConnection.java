package io.intervalkv.bench.store;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.StreamObserver;
import io.intervalkv.bench.workload.AttemptObserver;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.TransactionId;
import io.intervalkv.client.TransactionResult;
import io.intervalkv.client.Value;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.gateway.v1.Commit;
import io.intervalkv.gateway.v1.Delete;
import io.intervalkv.gateway.v1.GatewayGrpc;
import io.intervalkv.gateway.v1.Read;
import io.intervalkv.gateway.v1.Row;
import io.intervalkv.gateway.v1.TransactRequest;
import io.intervalkv.gateway.v1.TransactResponse;
import io.intervalkv.gateway.v1.TransactionOptions;
import io.intervalkv.gateway.v1.Write;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.NodeAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** One plaintext connection to a gateway. Its transactions have the order of one session. */
public final class GatewayConnection implements AutoCloseable {
  /** Runs once for each attempt. */
  interface Body<T> {
    /**
     * @param values those of the update keys, followed by those of the plain keys
     */
    T runAttempt(List<VersionedValue> values, WriteBuffer writes);
  }

  private final ManagedChannel channel;
  private final GatewayGrpc.GatewayStub stub;

  /** The tokens of one cluster have the order of their text. */
  private final AtomicReference<String> sessionToken = new AtomicReference<>("");

  GatewayConnection(NodeAddress address) {
    channel =
        NettyChannelBuilder.forAddress(new InetSocketAddress(address.host(), address.port()))
            .usePlaintext()
            .directExecutor()
            .disableRetry()
            .build();
    stub = GatewayGrpc.newStub(channel);
  }

  public static io.intervalkv.gateway.v1.Key encodeKey(Key key) {
    return io.intervalkv.gateway.v1.Key.newBuilder()
        .setNamespace(key.getNamespace())
        .setPartition(UnsafeByteOperations.unsafeWrap(key.getPartition()))
        .setSort(UnsafeByteOperations.unsafeWrap(key.getSort()))
        .build();
  }

  /** Reads the keys, and commits the writes of {@code body}. Fails like the Java client. */
  <T> CompletableFuture<TransactionResult<T>> runTransaction(
      List<Key> updateKeys, List<Key> plainKeys, AttemptObserver observer, Body<T> body) {
    TransactionStream<T> stream = new TransactionStream<>(updateKeys, plainKeys, observer, body);
    stream.startStream();
    return stream.result;
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }

  private final class TransactionStream<T> implements StreamObserver<TransactResponse> {
    final CompletableFuture<TransactionResult<T>> result = new CompletableFuture<>();
    private final List<Key> keys = new ArrayList<>();
    private final Read read;
    private final AttemptObserver observer;
    private final Body<T> body;
    private @Nullable StreamObserver<TransactRequest> requests;
    private int retryCount;
    private @Nullable T bodyResult;
    private long commitStartNanos;

    /** Null unless the attempt is committing. */
    private @Nullable String committingId;

    TransactionStream(
        List<Key> updateKeys, List<Key> plainKeys, AttemptObserver observer, Body<T> body) {
      this.observer = observer;
      this.body = body;
      keys.addAll(updateKeys);
      keys.addAll(plainKeys);
      Read.Builder builder = Read.newBuilder();
      updateKeys.forEach(key -> builder.addUpdateKeys(encodeKey(key)));
      plainKeys.forEach(key -> builder.addKeys(encodeKey(key)));
      read = builder.build();
    }

    /** The first response may arrive before the first request has left this thread. */
    synchronized void startStream() {
      requests = stub.transact(this);
      sendRequest(
          TransactRequest.newBuilder()
              .setOptions(TransactionOptions.newBuilder().setSessionToken(sessionToken.get()))
              .setRead(read));
    }

    @Override
    public synchronized void onNext(TransactResponse response) {
      if (committingId != null) {
        observer.recordCommitCall(System.nanoTime() - commitStartNanos);
        committingId = null;
      }
      switch (response.getResultCase()) {
        case ROWS -> commitAttempt(response);
        case RETRY -> {
          observer.recordAbort(response.getRetry().getReason());
          retryCount++;
          sendRequest(TransactRequest.newBuilder().setRead(read));
        }
        case COMMITTED -> finishTransaction(response);
        default -> result.completeExceptionally(convertError(response));
      }
    }

    @Override
    public synchronized void onError(Throwable error) {
      result.completeExceptionally(
          committingId == null
              ? new DatabaseException(error.toString())
              : new OutcomeUnknownException(TransactionId.parse(committingId), error.toString()));
    }

    @Override
    public void onCompleted() {
      if (!result.isDone()) {
        result.completeExceptionally(new IllegalStateException("the stream has no last response"));
      }
    }

    private void commitAttempt(TransactResponse response) {
      List<VersionedValue> values = new ArrayList<>(keys.size());
      for (Row row : response.getRows().getRowsList()) {
        Value value = row.hasData() ? new Value.Bytes(row.getData().toByteArray()) : null;
        long version = row.getWriteVersion();
        values.add(new VersionedValue(keys.get(values.size()), value, version, version, version));
      }
      TransactRequest.Builder request = TransactRequest.newBuilder();
      bodyResult =
          body.runAttempt(values, (key, value) -> request.addWrites(encodeWrite(key, value)));
      committingId = response.getTransactionId();
      commitStartNanos = System.nanoTime();
      sendRequest(request.setCommit(Commit.getDefaultInstance()));
    }

    private void finishTransaction(TransactResponse response) {
      sessionToken.accumulateAndGet(
          response.getSessionToken(), (left, right) -> left.compareTo(right) > 0 ? left : right);
      long version = response.getCommitted().getVersion();
      result.complete(
          new TransactionResult<>(
              Objects.requireNonNull(bodyResult),
              version == 0 ? OptionalLong.empty() : OptionalLong.of(version),
              retryCount + 1,
              /* isReplayed= */ false));
    }

    private void sendRequest(TransactRequest.Builder request) {
      Objects.requireNonNull(requests).onNext(request.setRetryCount(retryCount).build());
    }
  }

  private static Write.Builder encodeWrite(Key key, byte @Nullable [] value) {
    Write.Builder write = Write.newBuilder().setKey(encodeKey(key));
    return value == null
        ? write.setDelete(Delete.getDefaultInstance())
        : write.setPut(UnsafeByteOperations.unsafeWrap(value));
  }

  private static DatabaseException convertError(TransactResponse response) {
    String message = response.getError().getMessage();
    return switch (response.getError().getCode()) {
      case OVERLOADED -> new DatabaseOverloadedException(message);
      case OUTCOME_UNKNOWN ->
          new OutcomeUnknownException(TransactionId.parse(response.getTransactionId()), message);
      default -> new DatabaseException(message);
    };
  }
}
