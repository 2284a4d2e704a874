package io.intervalkv.client.internal;

import io.intervalkv.client.ScanPage;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.SnapshotTransaction;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.Request;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Reads and scans at one version, and keeps no state per key. Public methods may be called on any
 * thread. The version is given, or the first call that returns data selects it.
 */
final class SnapshotReader implements SnapshotTransaction {
  private final Session session;
  private final long timeoutNanos;
  private final long startVersion;
  private final TransactionOptions options;

  /** The calls that wait while an earlier one selects the version. */
  private final ArrayDeque<Runnable> waitingCalls = new ArrayDeque<>();

  private boolean isSelectingVersion;

  /** {@link Request.Read#LATEST} until it is selected. Written on the loop. */
  private volatile long version;

  private SnapshotReader(
      Session session, long version, long startVersion, TransactionOptions options) {
    this.session = session;
    this.options = options;
    this.version = version;
    this.startVersion = startVersion;
    this.timeoutNanos = session.getTimeoutNanos(options);
  }

  /** Returns a reader at the positive {@code version}. */
  static SnapshotReader createAtVersion(Session session, long version) {
    return new SnapshotReader(session, version, 0, TransactionOptions.DEFAULT);
  }

  /** Returns a reader whose first call selects a fresh version of at least {@code startVersion}. */
  static SnapshotReader createFresh(
      Session session, long startVersion, TransactionOptions options) {
    return new SnapshotReader(session, Request.Read.LATEST, startVersion, options);
  }

  @Override
  public OptionalLong getVersion() {
    long knownVersion = version;
    return knownVersion == Request.Read.LATEST
        ? OptionalLong.empty()
        : OptionalLong.of(knownVersion);
  }

  @Override
  public List<VersionedValue> getAllVersioned(List<Key> keys) {
    session.checkBlockingAllowed();
    return Futures.awaitResult(getAllVersionedAsync(keys));
  }

  @Override
  public CompletableFuture<List<VersionedValue>> getAllVersionedAsync(List<Key> keys) {
    if (keys.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    List<Key> copiedKeys = List.copyOf(keys);
    return submitCall(
        (call, resultHandler) ->
            call.readKeys(copiedKeys, version, values -> alignValues(call, values, resultHandler)));
  }

  @Override
  public ScanPage scan(ScanQuery query) {
    session.checkBlockingAllowed();
    return Futures.awaitResult(scanAsync(query));
  }

  @Override
  public CompletableFuture<ScanPage> scanAsync(ScanQuery query) {
    if (query.range().isEmpty()) {
      return CompletableFuture.completedFuture(new ScanPage(List.of(), Optional.empty()));
    }
    return submitCall(
        (call, resultHandler) ->
            call.readRange(
                query,
                version,
                range -> {
                  if (version == Request.Read.LATEST) {
                    selectVersion(range.validThrough());
                  }
                  resultHandler.accept(range.createPage(query, Map.of()));
                }));
  }

  /** Selects the version if {@code values} are the first ones, and replaces those that lag it. */
  private void alignValues(
      SnapshotCall call,
      List<VersionedValue> values,
      Consumer<List<VersionedValue>> resultHandler) {
    if (version != Request.Read.LATEST) {
      resultHandler.accept(values);
      return;
    }
    // Not below any validFrom: the first read would miss a commit that was acknowledged before it.
    selectVersion(
        Math.max(
            values.stream().mapToLong(VersionedValue::validThrough).min().orElseThrow(),
            values.stream().mapToLong(VersionedValue::validFrom).max().orElseThrow()));
    List<Key> laggingKeys =
        values.stream().filter(this::isLagging).map(VersionedValue::key).toList();
    call.readKeys(
        laggingKeys,
        version,
        newValues -> {
          Iterator<VersionedValue> replacements = newValues.iterator();
          values.replaceAll(value -> isLagging(value) ? replacements.next() : value);
          resultHandler.accept(values);
        });
  }

  private boolean isLagging(VersionedValue value) {
    return value.validThrough() < version;
  }

  private void selectVersion(long selectedVersion) {
    version = selectedVersion;
    isSelectingVersion = false;
    startWaitingCalls();
  }

  private <T> CompletableFuture<T> submitCall(BiConsumer<SnapshotCall, Consumer<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    long deadlineNanos = session.getLoop().getMonotonicNanos() + timeoutNanos;
    SnapshotCall call =
        new SnapshotCall(
            session, startVersion, deadlineNanos, options, error -> failCall(result, error));
    Consumer<T> resultHandler =
        value -> {
          session.raiseVersion(version);
          result.complete(value);
        };
    session.submitOperation(
        result,
        () -> {
          waitingCalls.add(() -> operation.accept(call, resultHandler));
          startWaitingCalls();
        });
    return result;
  }

  private void failCall(CompletableFuture<?> result, RuntimeException error) {
    if (version == Request.Read.LATEST) {
      isSelectingVersion = false;
      // A task, because the waiting calls may fail at once too, and the recursion has no bound.
      session.schedule(0, this::startWaitingCalls);
    }
    result.completeExceptionally(error);
  }

  private void startWaitingCalls() {
    while (!isSelectingVersion && !waitingCalls.isEmpty()) {
      isSelectingVersion = version == Request.Read.LATEST;
      waitingCalls.remove().run();
    }
  }
}
