package io.intervalkv.client.internal.snapshot;

import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.ScanPage;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.SnapshotFreshness;
import io.intervalkv.client.SnapshotTransaction;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.client.internal.attempt.Admission;
import io.intervalkv.client.internal.future.CallGroup;
import io.intervalkv.client.internal.future.CommitGate;
import io.intervalkv.client.internal.session.FreshVersionQuery;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.Request;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads and scans at one version, and keeps no state per key. Public methods may be called on any
 * thread. The version is given, or the first call that returns data selects it.
 */
public sealed class SnapshotReader implements SnapshotTransaction permits PinnedSnapshotHandle {
  final Session session;
  private final long timeoutNanos;
  private final long tokenVersion;

  /** Includes the tokens that the session had been given when the snapshot began. */
  private final long inheritedVersion;

  private final boolean isPinned;
  private final SnapshotFreshness freshness;
  private final TransactionOptions options;

  /** The calls that wait while an earlier one selects the version. */
  private final ArrayDeque<Runnable> waitingCalls = new ArrayDeque<>();

  private boolean isSelectingVersion;

  /** Null unless a shard has missed the version query, whose result may then be too low. */
  private FreshVersionQuery.@Nullable Failure queryFailure;

  /** {@link Request.Read#LATEST} until it is selected. Written on the loop. */
  private volatile long version;

  SnapshotReader(
      Session session, long version, TransactionOptions options, SnapshotFreshness freshness) {
    this.session = session;
    this.options = options;
    this.version = version;
    this.isPinned = version != Request.Read.LATEST;
    this.freshness = freshness;
    this.tokenVersion = session.versions.adoptToken(options);
    this.inheritedVersion = session.versions.getTokenVersion();
    this.timeoutNanos = session.getTimeoutNanos(options);
  }

  /** Returns a reader whose first call selects a fresh version. */
  public static SnapshotReader createFresh(
      Session session, TransactionOptions options, SnapshotFreshness freshness) {
    return new SnapshotReader(session, Request.Read.LATEST, options, freshness);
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
    return session.awaitCall(() -> submitRead(keys));
  }

  @Override
  public CompletableFuture<List<VersionedValue>> getAllVersionedAsync(List<Key> keys) {
    return session.wrapCall(submitRead(keys));
  }

  private CompletableFuture<List<VersionedValue>> submitRead(List<Key> keys) {
    if (keys.isEmpty()) {
      return session.submitCall(result -> result.complete(List.of()));
    }
    List<Key> copiedKeys = List.copyOf(keys);
    return submitCall(
        copiedKeys,
        (call, resultHandler) ->
            call.readKeys(
                copiedKeys,
                getRequestVersion(),
                values -> alignValues(call, values, resultHandler)));
  }

  @Override
  public ScanPage scan(ScanQuery query) {
    return session.awaitCall(() -> submitScan(query));
  }

  @Override
  public CompletableFuture<ScanPage> scanAsync(ScanQuery query) {
    return session.wrapCall(submitScan(query));
  }

  private CompletableFuture<ScanPage> submitScan(ScanQuery query) {
    if (query.range().isEmpty()) {
      return session.submitCall(
          result -> result.complete(new ScanPage(List.of(), Optional.empty())));
    }
    return submitCall(
        List.of(query.range().partition()),
        (call, resultHandler) ->
            call.readRange(
                query,
                getRequestVersion(),
                range -> {
                  if (version == Request.Read.LATEST) {
                    selectVersion(range.validThrough());
                  }
                  if (checkUnchanged(call, range.validFrom())) {
                    resultHandler.accept(range.createPage(query, Map.of(), key -> false));
                  }
                }));
  }

  private List<Integer> getSilentShardIds() {
    return queryFailure == null || version == Request.Read.LATEST
        ? List.of()
        : queryFailure.silentShardIds();
  }

  /** After a {@link #queryFailure}, each shard decides whether it may read at the version. */
  private long getRequestVersion() {
    return queryFailure == null ? version : Request.Read.LATEST;
  }

  /** Fails {@code call} and returns false if its result is not valid at the snapshot's version. */
  private boolean checkUnchanged(SnapshotCall call, long validFrom) {
    if (validFrom > version) {
      call.failCall(
          new DatabaseUnavailableException(
              "the snapshot cannot order a write at version %d, because %s; begin a new snapshot"
                  .formatted(validFrom, Objects.requireNonNull(queryFailure).cause())));
    }
    return validFrom <= version;
  }

  /** Selects the version if {@code values} are the first ones, and replaces those that lag it. */
  private void alignValues(
      SnapshotCall call,
      List<VersionedValue> values,
      Consumer<List<VersionedValue>> resultHandler) {
    long maxValidFrom = values.stream().mapToLong(VersionedValue::validFrom).max().orElseThrow();
    if (version != Request.Read.LATEST) {
      if (checkUnchanged(call, maxValidFrom)) {
        resultHandler.accept(values);
      }
      return;
    }
    // Not below any validFrom: the first read would miss a commit that was acknowledged before it.
    long newVersion =
        Math.max(
            values.stream().mapToLong(VersionedValue::validThrough).min().orElseThrow(),
            maxValidFrom);
    // A call without a concurrent one selects no version if it fails, so that its retry is fresh.
    if (!waitingCalls.isEmpty()) {
      selectVersion(newVersion);
    }
    Predicate<VersionedValue> isLagging = value -> value.validThrough() < newVersion;
    call.readKeys(
        values.stream().filter(isLagging).map(VersionedValue::key).toList(),
        newVersion,
        newValues -> {
          selectVersion(newVersion);
          Iterator<VersionedValue> replacements = newValues.iterator();
          values.replaceAll(value -> isLagging.test(value) ? replacements.next() : value);
          resultHandler.accept(values);
        });
  }

  private void selectVersion(long selectedVersion) {
    version = selectedVersion;
    isSelectingVersion = false;
    startWaitingCalls();
  }

  private <T> CompletableFuture<T> submitCall(
      List<Key> firstKeys, BiConsumer<SnapshotCall, Consumer<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    long deadlineNanos = session.getNowNanos() + timeoutNanos;
    Admission admission = new Admission(session, timeoutNanos, /* isBulk= */ false);
    Consumer<T> resultHandler =
        value ->
            session.versions.acknowledgeVersion(
                version,
                deadlineNanos,
                () -> result.complete(value),
                result::completeExceptionally);
    LongConsumer start =
        startVersion ->
            new SnapshotCall(
                    session,
                    startVersion,
                    getSilentShardIds(),
                    deadlineNanos,
                    options,
                    admission,
                    call -> operation.accept(call, resultHandler),
                    error -> failCall(result, error))
                .startCall(firstKeys);
    if (options.cancellationHandle() != null) {
      CallGroup.addCall(options, result, new CommitGate(() -> result.cancel(false)));
    }
    session.submitRefusableOperation(
        result,
        /* memory= */ null,
        deadlineNanos,
        () -> {
          waitingCalls.add(() -> resolveStartVersion(deadlineNanos, start));
          startWaitingCalls();
        });
    return result;
  }

  /** Passes the lowest version that the snapshot can have to {@code handler}. */
  private void resolveStartVersion(long deadlineNanos, LongConsumer handler) {
    if (isPinned) {
      session.versions.pendingTokens.verifyVersion(version, deadlineNanos, handler);
    } else if (version != Request.Read.LATEST) {
      handler.accept(version);
    } else if (freshness == SnapshotFreshness.FIRST_READ) {
      resolveTokens(deadlineNanos, handler);
    } else {
      session.versions.freshVersionQuery.raiseSessionVersion(
          deadlineNanos,
          failure -> {
            queryFailure = failure;
            resolveTokens(deadlineNanos, handler);
          });
    }
  }

  private void resolveTokens(long deadlineNanos, LongConsumer handler) {
    session.versions.pendingTokens.resolveVersion(
        inheritedVersion,
        tokenVersion,
        deadlineNanos,
        resolvedVersion ->
            handler.accept(Math.max(resolvedVersion, session.versions.getVersion())));
  }

  private void failCall(CompletableFuture<?> result, Throwable error) {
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
