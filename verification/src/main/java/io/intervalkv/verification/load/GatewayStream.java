package io.intervalkv.verification.load;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.CounterException;
import io.intervalkv.client.TransactionId;
import io.intervalkv.client.Value;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.gateway.v1.Add;
import io.intervalkv.gateway.v1.Commit;
import io.intervalkv.gateway.v1.Delete;
import io.intervalkv.gateway.v1.Error.Code;
import io.intervalkv.gateway.v1.Read;
import io.intervalkv.gateway.v1.Rollback;
import io.intervalkv.gateway.v1.Row;
import io.intervalkv.gateway.v1.Rows;
import io.intervalkv.gateway.v1.Scan;
import io.intervalkv.gateway.v1.TransactRequest;
import io.intervalkv.gateway.v1.TransactResponse;
import io.intervalkv.gateway.v1.TransactionOptions;
import io.intervalkv.gateway.v1.Write;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import io.intervalkv.verification.history.Attempt;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One {@code Transact} stream, as gateway.proto specifies it. Its calls go to the last attempt. */
final class GatewayStream implements TransactionCalls, AutoCloseable {
  private static final long CLOSE_TIMEOUT_SECONDS = 1;
  private static final Set<Code> TRANSIENT_ERROR_CODES =
      Set.of(Code.ABORTED, Code.UNAVAILABLE, Code.OVERLOADED, Code.KEY_OVERLOADED);

  /** The attempt wrote nothing. */
  static final class AttemptAbortedException extends RuntimeException {
    /** A {@code retry}, a replay or an error. It has no result if the stream broke. */
    final TransactResponse response;

    AttemptAbortedException(TransactResponse response) {
      this.response = response;
    }
  }

  private final BlockingClientCall<TransactRequest, TransactResponse> call;
  private final Consumer<String> tokenListener;
  private final TransactionOptions options;
  private TransactRequest.Builder nextRequest;
  private String commitResult = "";
  private int retryCount;
  private String transactionId = "";

  GatewayStream(
      BlockingClientCall<TransactRequest, TransactResponse> call,
      TransactionOptions options,
      Consumer<String> tokenListener) {
    this.call = call;
    this.options = options;
    this.tokenListener = tokenListener;
    this.nextRequest = TransactRequest.newBuilder().setOptions(options);
  }

  /** Sets what a commit stores with the stream's idempotency key, if it has one. */
  void setCommitResult(String result) {
    commitResult = options.hasIdempotencyKey() ? result : "";
  }

  @Override
  public List<VersionedValue> readValues(List<Key> keys) {
    return read(keys, Read.newBuilder().addAllKeys(encodeKeys(keys)));
  }

  @Override
  public List<VersionedValue> readValuesForUpdate(List<Key> keys) {
    return read(keys, Read.newBuilder().addAllUpdateKeys(encodeKeys(keys)));
  }

  private List<VersionedValue> read(List<Key> keys, Read.Builder read) {
    nextRequest.setRead(read);
    Rows rows = checkResponse(sendRequest()).getRows();
    return IntStream.range(0, keys.size())
        .mapToObj(index -> decodeRow(keys.get(index), rows.getRows(index)))
        .toList();
  }

  @Override
  public Iterator<List<VersionedValue>> scanPages(Key partition, ScanOptions scanOptions) {
    return new Iterator<>() {
      private @Nullable Scan nextScan = encodeScan(partition, scanOptions);

      @Override
      public boolean hasNext() {
        return nextScan != null;
      }

      @Override
      public List<VersionedValue> next() {
        nextRequest.setScan(Objects.requireNonNull(nextScan));
        Rows rows = checkResponse(sendRequest()).getRows();
        nextScan = rows.hasContinuation() ? rows.getContinuation() : null;
        return rows.getRowsList().stream()
            .map(row -> decodeRow(partition.withSort(row.getSort().toByteArray()), row))
            .toList();
      }
    };
  }

  @Override
  public void put(Key key, byte[] value) {
    nextRequest.addWrites(createWrite(key).setPut(ByteString.copyFrom(value)));
  }

  @Override
  public void delete(Key key) {
    nextRequest.addWrites(createWrite(key).setDelete(Delete.getDefaultInstance()));
  }

  @Override
  public void putCounter(Key key, long amount) {
    nextRequest.addWrites(createWrite(key).setPutCounter(amount));
  }

  @Override
  public void add(Key key, long delta, long min, long max) {
    nextRequest.addWrites(
        createWrite(key).setAdd(Add.newBuilder().setDelta(delta).setMin(min).setMax(max)));
  }

  @Override
  public String getTransactionId() {
    if (transactionId.isEmpty()) {
      checkResponse(sendRequest());
    }
    return transactionId;
  }

  @Override
  public CommitResult commit() {
    TransactionId id = TransactionId.parse(getTransactionId());
    nextRequest.setCommit(Commit.newBuilder().setResult(ByteString.copyFromUtf8(commitResult)));
    TransactResponse response = sendRequest();
    if (response == null
        || (response.getError().getCode() == Code.OUTCOME_UNKNOWN
            && !isRequestUnsettled(response))) {
      return new CommitResult.Unknown(id, "no outcome from the gateway");
    }
    if (!checkResponse(response).hasCommitted()) {
      throw new IllegalStateException("a commit got " + response.getResultCase().name());
    }
    long version = response.getCommitted().getVersion();
    return version == 0 ? new CommitResult.NoWrites() : new CommitResult.Committed(version);
  }

  @Override
  public void rollback() {
    nextRequest.setRollback(Rollback.getDefaultInstance());
    checkResponse(sendRequest());
  }

  /** Returns null if the stream broke. A stream that outlasts its gRPC deadline is a violation. */
  private @Nullable TransactResponse sendRequest() {
    TransactRequest request = nextRequest.setRetryCount(retryCount).build();
    nextRequest = TransactRequest.newBuilder();
    try {
      call.write(request);
      TransactResponse response = call.read();
      if (response == null) {
        throw new IllegalStateException("the stream ended without a response");
      }
      tokenListener.accept(response.getSessionToken());
      transactionId = response.getTransactionId();
      return response;
    } catch (StatusException exception) {
      if (exception.getStatus().getCode() == Status.Code.DEADLINE_EXCEEDED) {
        throw new IllegalStateException("the gateway ignored timeout_ms", exception);
      }
      return null;
    } catch (InterruptedException exception) {
      throw Threads.convertInterrupt(exception);
    }
  }

  /** Returns whether this stream wrote nothing, but an earlier one with its key may commit. */
  private boolean isRequestUnsettled(TransactResponse response) {
    return options.hasIdempotencyKey()
        && response.getError().getCode() == Code.OUTCOME_UNKNOWN
        && TransactionId.parse(response.getTransactionId()).isPlaceholder();
  }

  private TransactResponse checkResponse(@Nullable TransactResponse response) {
    if (response == null) {
      throw new AttemptAbortedException(TransactResponse.getDefaultInstance());
    }
    if (response.hasRetry()) {
      retryCount++;
    }
    Code code = response.getError().getCode();
    if (response.hasRetry()
        || TRANSIENT_ERROR_CODES.contains(code)
        || isRequestUnsettled(response)
        || (options.getSnapshot() && code == Code.SNAPSHOT_TOO_OLD)
        || (options.hasIdempotencyKey()
            && (code == Code.IDEMPOTENCY_MISMATCH || response.getCommitted().getReplayed()))) {
      throw new AttemptAbortedException(response);
    }
    if (code == Code.BOUND_VIOLATED || code == Code.COUNTER_ABSENT) {
      var errorKey = response.getError().getKey();
      Key key = Key.of(errorKey.getPartition().toByteArray(), errorKey.getSort().toByteArray());
      throw new CounterException(
          new CommitResult.Aborted(
              AbortReason.valueOf(code.name()), key, response.getError().getMessage()));
    }
    if (response.hasError()) {
      throw new IllegalStateException(
          "the gateway answered "
              + response.getError().getCode().name()
              + ": "
              + response.getError().getMessage());
    }
    return response;
  }

  /** A row has no validity range, but its value is valid at the version that wrote it. */
  private static VersionedValue decodeRow(Key key, Row row) {
    Value value =
        switch (row.getValueCase()) {
          case DATA -> new Value.Bytes(row.getData().toByteArray());
          case COUNTER -> new Value.Counter(row.getCounter());
          case VALUE_NOT_SET -> null;
        };
    long version = value == null ? Attempt.Read.NO_VERSION : row.getWriteVersion();
    return new VersionedValue(key, value, version, version, version);
  }

  private static Scan encodeScan(Key partition, ScanOptions scanOptions) {
    Scan.Builder scan =
        Scan.newBuilder()
            .setPartition(encodeKey(partition))
            .setStartSort(ByteString.copyFromUtf8(scanOptions.start()))
            .setPrefix(ByteString.copyFromUtf8(scanOptions.prefix()))
            .setLimit(scanOptions.pageRowCount())
            .setReverse(scanOptions.isReverse());
    String end = scanOptions.end();
    return (end == null ? scan : scan.setEndSort(ByteString.copyFromUtf8(end))).build();
  }

  private static Write.Builder createWrite(Key key) {
    return Write.newBuilder().setKey(encodeKey(key));
  }

  private static List<io.intervalkv.gateway.v1.Key> encodeKeys(List<Key> keys) {
    return keys.stream().map(GatewayStream::encodeKey).toList();
  }

  private static io.intervalkv.gateway.v1.Key encodeKey(Key key) {
    return io.intervalkv.gateway.v1.Key.newBuilder()
        .setNamespace(key.getNamespace())
        .setPartition(ByteString.copyFrom(key.getPartition()))
        .setSort(ByteString.copyFrom(key.getSort()))
        .build();
  }

  /**
   * gRPC runs the callbacks of a blocking call only within its methods. So the buffer of a response
   * that no request has awaited, such as a timeout, is released only by a further read.
   */
  @Override
  public void close() {
    call.cancel("the transaction has ended", null);
    boolean isInterrupted = Thread.interrupted();
    try {
      while (call.read(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS) != null) {}
    } catch (StatusException | TimeoutException expected) {
      // The status of the cancellation follows all responses.
    } catch (InterruptedException _) {
      isInterrupted = true;
    } finally {
      if (isInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
