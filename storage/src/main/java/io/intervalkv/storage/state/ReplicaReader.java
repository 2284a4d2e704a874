package io.intervalkv.storage.state;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.message.ScannedRow;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineReader;
import io.intervalkv.storage.engine.ViewLostException;
import io.intervalkv.storage.file.CorruptStorageException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The reads of {@link ShardState}, until the replica's data is discarded. A point read searches the
 * buffers, then the engine's memory, and only then changes threads. A range read uses only the
 * engine, and first has the buffers written that may hold its rows. Confined to the event loop.
 */
final class ReplicaReader {
  /** Keeps the data that a read may return from being deleted before the read executes. */
  private static final class ReadPin {
    final RetentionBounds bounds;
    boolean isReleased;

    ReadPin(RetentionBounds bounds) {
      this.bounds = bounds;
    }
  }

  private final StateStore store;
  private final ReplicaState replica;
  private final DeletedRangeIndex deletedRanges;
  private final Iterable<MutationBuffer> buffers;
  private final ArrayDeque<ReadPin> readPins = new ArrayDeque<>();
  private boolean isCancelled;

  /**
   * @param buffers a view of the buffers that the engine may lack, newest first
   */
  ReplicaReader(
      StateStore store,
      ReplicaState replica,
      DeletedRangeIndex deletedRanges,
      Iterable<MutationBuffer> buffers) {
    this.store = store;
    this.replica = replica;
    this.deletedRanges = deletedRanges;
    this.buffers = buffers;
  }

  /** Suppresses the callbacks of all unfinished reads. */
  void cancelReads() {
    isCancelled = true;
  }

  /** Returns the bounds that no current or later read is below. */
  RetentionBounds getOldestBounds() {
    return readPins.isEmpty() ? replica.getAppliedBounds() : readPins.getFirst().bounds;
  }

  void readRows(RowLookup lookup, Consumer<List<StoredRow>> callback) {
    boolean areBuffersSearched = lookup.searchBuffers(buffers);
    if (areBuffersSearched && lookup.hasFewMissingRows()) {
      store.getReadScheduler().searchCache(lookup);
    }
    if (lookup.isComplete()) {
      deliverLater(lookup.getRows(), callback);
      return;
    }
    ReadScheduler.Read<EngineCursor> read =
        createRead(
            cursor -> {
              lookup.searchEngine(store.getEngine(), cursor);
              return lookup.getRows();
            },
            callback);
    if (areBuffersSearched) {
      scheduleLookup(lookup, read);
    } else {
      runAfterStored(RowBuffer::hasRows, () -> scheduleLookup(lookup, read));
    }
  }

  private void scheduleLookup(RowLookup lookup, ReadScheduler.Read<EngineCursor> read) {
    if (lookup.mayReadLargeValues()) {
      store.getReadScheduler().scheduleLargeRead(read, store.getBackgroundExecutor());
    } else {
      store.getReadScheduler().scheduleRead(read);
    }
  }

  void findOutcome(AttemptId id, List<OutcomeClass> outcomeClasses, LongConsumer callback) {
    for (MutationBuffer buffer : buffers) {
      long version = buffer.outcomes.findOutcome(id, outcomeClasses);
      if (version != ShardState.NO_OUTCOME) {
        deliverLater(version, callback::accept);
        return;
      }
    }
    ReplicaKeys keys = replica.getKeys();
    store
        .getReadScheduler()
        .scheduleRead(
            this.<EngineCursor, Long>createRead(
                _ -> OutcomeFormat.findOutcome(store.getEngine(), keys, id, outcomeClasses),
                callback::accept));
  }

  void scanRows(
      ScanRange range,
      long version,
      boolean isReverse,
      PageLimits limits,
      Consumer<RowPage> callback) {
    scheduleRangeRead(
        rows -> rows.mayContainPartition(range.partition()),
        createPageRead(version, limits, reader -> reader.readPartition(range, isReverse)),
        callback);
  }

  void enumerateRows(
      @Nullable String namespace,
      @Nullable Key afterKey,
      long version,
      PageLimits limits,
      Consumer<RowPage> callback) {
    HashRange hashRange = replica.getKeys().hashRange();
    EnumerationPlanner planner = new EnumerationPlanner(store.getEngine(), limits);
    if (namespace == null) {
      scheduleRangeRead(
          rows -> rows.mayContainVersion(version),
          createPageRead(
              version, limits, reader -> reader.readAllNamespaces(planner, hashRange, afterKey)),
          callback);
      return;
    }
    scheduleRangeRead(
        rows -> rows.mayContainNamespace(namespace, version),
        createPageRead(
            version,
            limits,
            reader -> reader.readNamespace(planner, namespace, hashRange, afterKey)),
        callback);
  }

  private Function<EngineReader, RowPage> createPageRead(
      long version, PageLimits limits, Function<RangeReader, RowPage> read) {
    return engine -> {
      try (RangeReader reader = new RangeReader(engine, deletedRanges, version, limits)) {
        return read.apply(reader);
      }
    };
  }

  void findNextVersion(ScanRange range, long version, LongConsumer callback) {
    this.<Long>scheduleRangeRead(
        rows -> rows.mayContainPartition(range.partition()),
        engine ->
            RangeReader.findNextVersion(
                engine, deletedRanges, RowFormat.createKeyRange(range), version),
        callback::accept);
  }

  void preloadRows(byte[] position, PageLimits limits, Consumer<PreloadPage> callback) {
    long storedIndex = replica.getStoredIndex();
    HashRange hashRange = replica.getKeys().hashRange();
    store
        .getBackgroundExecutor()
        .submit(
            () -> {
              try {
                return PreloadReader.readPage(
                    store.getEngine(), deletedRanges, hashRange, position, limits);
              } catch (CorruptStorageException _) {
                // The preload is optional. A request or the scrub reports the damage.
                return new PreloadPage(List.of(), null);
              }
            },
            page ->
                deliverResult(
                    // A buffer that was written meanwhile may have replaced any of the rows.
                    replica.getStoredIndex() == storedIndex
                        ? new PreloadPage(applyBuffers(page.rows()), page.nextPosition())
                        : new PreloadPage(List.of(), position),
                    callback));
  }

  private List<ScannedRow> applyBuffers(List<ScannedRow> storedRows) {
    List<ScannedRow> rows = new ArrayList<>(storedRows.size());
    for (ScannedRow row : storedRows) {
      RowLookup lookup =
          new RowLookup(
              List.of(new RowQuery(row.key(), Long.MAX_VALUE)),
              PreloadReader.MAX_MEAN_VALUE_BYTES,
              Integer.MAX_VALUE);
      boolean areBuffersSearched = lookup.searchBuffers(buffers);
      if (lookup.isComplete()) {
        StoredRow bufferedRow = lookup.getRows().getFirst();
        if (bufferedRow.value() != null) {
          rows.add(new ScannedRow(row.key(), bufferedRow.version(), bufferedRow.value()));
        }
      } else if (areBuffersSearched) {
        rows.add(row);
      }
    }
    return rows;
  }

  private <T> void scheduleRangeRead(
      Predicate<RowBuffer> isRequired, Function<EngineReader, T> lookup, Consumer<T> callback) {
    ReadScheduler.Read<EngineReader> read = createRead(lookup, callback);
    runAfterStored(isRequired, () -> store.getReadScheduler().scheduleRangeRead(read));
  }

  /** Runs {@code action} once the engine has the required buffers, which may be at once. */
  private void runAfterStored(Predicate<RowBuffer> isRequired, Runnable action) {
    for (MutationBuffer buffer : buffers) {
      if (isRequired.test(buffer.rows)) {
        replica.runAfterStored(buffer, action);
        return;
      }
    }
    action.run();
  }

  private <T> void deliverLater(T result, Consumer<T> callback) {
    store.getLoop().execute(() -> deliverResult(result, callback));
  }

  private <T> void deliverResult(T result, Consumer<T> callback) {
    if (!isCancelled) {
      callback.accept(result);
    }
  }

  private <S, T> ReadScheduler.Read<S> createRead(Function<S, T> lookup, Consumer<T> callback) {
    ReadPin pin = new ReadPin(replica.getAppliedBounds());
    readPins.addLast(pin);
    int rewriteCount = store.getDamage().getRewriteCount();
    return source -> {
      T result;
      try {
        result = applyLookup(lookup, source);
      } catch (CorruptStorageException exception) {
        return () -> {
          releasePin(pin);
          store.getDamage().reportFailedRead(replica, rewriteCount, exception);
        };
      }
      return () -> {
        releasePin(pin);
        deliverResult(result, callback);
      };
    };
  }

  private static <S, T> T applyLookup(Function<S, T> lookup, S source) {
    while (true) {
      try {
        return lookup.apply(source);
      } catch (ViewLostException _) {
        // Each lookup opens its own cursors, or keeps only the rows that it has completed.
      }
    }
  }

  private void releasePin(ReadPin pin) {
    pin.isReleased = true;
    while (!readPins.isEmpty() && readPins.getFirst().isReleased) {
      readPins.removeFirst();
    }
  }
}
