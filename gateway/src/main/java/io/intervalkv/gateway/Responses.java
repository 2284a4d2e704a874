package io.intervalkv.gateway;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import io.intervalkv.client.Change;
import io.intervalkv.client.ChangePage;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.CounterException;
import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.FeedExpiredException;
import io.intervalkv.client.FeedNotFoundException;
import io.intervalkv.client.IdempotencyMismatchException;
import io.intervalkv.client.KeyOverloadedException;
import io.intervalkv.client.OutcomeExpiredException;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.PermissionDeniedException;
import io.intervalkv.client.ScanPage;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.SnapshotTooOldException;
import io.intervalkv.client.TransactionAbortedException;
import io.intervalkv.client.TransactionResult;
import io.intervalkv.client.Value;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.gateway.v1.Aborted;
import io.intervalkv.gateway.v1.Committed;
import io.intervalkv.gateway.v1.Error.Code;
import io.intervalkv.gateway.v1.Row;
import io.intervalkv.gateway.v1.Rows;
import io.intervalkv.gateway.v1.Scan;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.LimitExceededException;
import io.intervalkv.protocol.access.Denials;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts results of the client to messages, which share the results' arrays. */
final class Responses {
  /** A message can quote an invalid field of any length. */
  private static final int MAX_MESSAGE_LENGTH = 20_000;

  private Responses() {}

  /** Returns a row for each of {@code keys}, which may repeat. */
  static Rows encodeValues(Stream<Key> keys, List<VersionedValue> values) {
    Map<Key, Row> rowsByKey = HashMap.newHashMap(values.size());
    values.forEach(value -> rowsByKey.put(value.key(), encodeRow(value).build()));
    Rows.Builder rows = Rows.newBuilder();
    keys.forEach(key -> rows.addRows(Objects.requireNonNull(rowsByKey.get(key))));
    return rows.build();
  }

  static Rows encodePage(ScanPage page) {
    Rows.Builder rows = Rows.newBuilder();
    page.rows()
        .forEach(row -> rows.addRows(encodeRow(row).setSort(unsafeWrap(row.key().getSort()))));
    page.continuation().ifPresent(query -> rows.setContinuation(encodeScan(query)));
    return rows.build();
  }

  static io.intervalkv.gateway.v1.ChangePage encodeChanges(ChangePage page) {
    return io.intervalkv.gateway.v1.ChangePage.newBuilder()
        .addAllChanges(page.changes().stream().map(Responses::encodeChange).toList())
        .setCursor(page.nextCursor().toString())
        .setWatermark(page.nextCursor().getWatermark())
        .setCaughtUp(page.isCaughtUp())
        .build();
  }

  private static io.intervalkv.gateway.v1.Change encodeChange(Change change) {
    var message =
        io.intervalkv.gateway.v1.Change.newBuilder()
            .setKey(encodeKey(change.key()))
            .setVersion(change.version())
            .setExpiryMicros(encodeTime(change.expiryTime()));
    return switch (change.value()) {
      case null -> message.build();
      case Value.Bytes bytes -> message.setData(unsafeWrap(bytes.bytes())).build();
      case Value.Counter counter -> message.setCounter(counter.value()).build();
    };
  }

  static Committed encodeCommit(TransactionResult<byte[]> result) {
    return Committed.newBuilder()
        .setVersion(result.commitVersion().orElse(0))
        .setReplayed(result.isReplayed())
        .setResult(unsafeWrap(result.value()))
        .build();
  }

  static Aborted encodeAbort(CommitResult.Aborted aborted) {
    Aborted.Builder message =
        Aborted.newBuilder().setReason(aborted.reason().name()).setDetail(aborted.detail());
    if (aborted.key() != null) {
      message.setKey(encodeKey(aborted.key()));
    }
    return message.build();
  }

  static io.intervalkv.gateway.v1.Error encodeError(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    String text = cause.getMessage() == null ? cause.toString() : cause.getMessage();
    var message =
        io.intervalkv.gateway.v1.Error.newBuilder()
            .setCode(selectCode(cause))
            .setMessage(text.substring(0, Math.min(text.length(), MAX_MESSAGE_LENGTH)));
    Key key =
        switch (cause) {
          case TransactionAbortedException exception -> exception.getKey();
          case CounterException exception -> exception.getKey();
          case KeyOverloadedException exception -> exception.getKey();
          default -> null;
        };
    return (key == null ? message : message.setKey(encodeKey(key))).build();
  }

  static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  /** Such a gateway has lost its cluster, so its callers must use another one. */
  static boolean isGatewayDenial(Throwable failure) {
    return Denials.concernsGateway(String.valueOf(failure.getMessage()));
  }

  private static Code selectCode(Throwable cause) {
    return switch (cause) {
      case RequestException exception -> exception.getCode();
      case LimitExceededException _ -> Code.LIMIT_EXCEEDED;
      case IllegalArgumentException _, ArithmeticException _ -> Code.INVALID_REQUEST;
      case TransactionAbortedException _ -> Code.ABORTED;
      case DatabaseOverloadedException _ -> Code.OVERLOADED;
      case DatabaseUnavailableException _ -> Code.UNAVAILABLE;
      case KeyOverloadedException _ -> Code.KEY_OVERLOADED;
      case OutcomeUnknownException _ -> Code.OUTCOME_UNKNOWN;
      case OutcomeExpiredException _ -> Code.OUTCOME_EXPIRED;
      case CounterException exception ->
          switch (exception.getReason()) {
            case COUNTER_ABSENT -> Code.COUNTER_ABSENT;
            case NOT_A_COUNTER -> Code.NOT_A_COUNTER;
            default -> Code.BOUND_VIOLATED;
          };
      case PermissionDeniedException _ ->
          isGatewayDenial(cause) ? Code.UNAVAILABLE : Code.PERMISSION_DENIED;
      case FeedNotFoundException _ -> Code.FEED_NOT_FOUND;
      case FeedExpiredException _ -> Code.FEED_EXPIRED;
      case SnapshotTooOldException _ -> Code.SNAPSHOT_TOO_OLD;
      case IdempotencyMismatchException _ -> Code.IDEMPOTENCY_MISMATCH;
      default -> Code.FAILED;
    };
  }

  private static Row.Builder encodeRow(VersionedValue value) {
    Row.Builder row =
        Row.newBuilder()
            .setWriteVersion(value.writeVersion())
            .setExpiryMicros(encodeTime(value.expiryTime()));
    return switch (value.typedValue()) {
      case null -> row;
      case Value.Bytes bytes -> row.setData(unsafeWrap(bytes.bytes()));
      case Value.Counter counter -> row.setCounter(counter.value());
    };
  }

  private static long encodeTime(@Nullable Instant time) {
    return time == null ? 0 : TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, time));
  }

  private static Scan encodeScan(ScanQuery query) {
    Scan.Builder scan =
        Scan.newBuilder()
            .setPartition(encodeKey(query.range().partition()))
            .setStartSort(unsafeWrap(query.range().startSort()))
            .setReverse(query.isReverse())
            .setLimit(query.limit());
    byte[] endSort = query.range().endSort();
    return (endSort == null ? scan : scan.setEndSort(unsafeWrap(endSort))).build();
  }

  private static io.intervalkv.gateway.v1.Key encodeKey(Key key) {
    return io.intervalkv.gateway.v1.Key.newBuilder()
        .setNamespace(key.getNamespace())
        .setPartition(unsafeWrap(key.getPartition()))
        .setSort(unsafeWrap(key.getSort()))
        .build();
  }
}
