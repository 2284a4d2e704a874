package io.intervalkv.storage.engine;

import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.ScrubPosition;
import io.intervalkv.storage.file.ScrubStep;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An engine that can be replaced while it is in use. During a replacement, reads use the current
 * engine, and each batch goes to both. Writes and the steps of a replacement run one at a time.
 */
public final class ReplaceableEngine implements StorageEngine {
  /** One engine, and the count of its running calls, open cursors and open snapshots. */
  private record Generation(StorageEngine engine, AtomicInteger userCount)
      implements AutoCloseable {
    /** Ends one use. */
    @Override
    public void close() {
      userCount.decrementAndGet();
    }
  }

  private final EngineDirectory directory;
  private final Queue<Generation> openPredecessors = new ConcurrentLinkedQueue<>();
  private final Set<byte[]> withheldKeys = new ConcurrentSkipListSet<>(Arrays::compareUnsigned);
  private volatile Generation current;
  private volatile @Nullable StorageEngine replacement;
  private Generation cachedCursorGeneration;
  private volatile boolean isReclamationUrgent;
  private long mirroredBytes;

  /** Opens the current engine of {@code directory}. */
  public ReplaceableEngine(EngineDirectory directory) {
    this.directory = directory;
    current = new Generation(directory.openEngine(), new AtomicInteger());
    cachedCursorGeneration = acquireGeneration();
  }

  /** See {@link EngineDirectory#hasDiscardedEngine}. */
  public boolean hasDiscardedEngine() {
    return directory.hasDiscardedEngine();
  }

  /** Creates an empty replacement, or returns false if the disk has no space for it. */
  public boolean startReplacement() {
    replacement = directory.createReplacement();
    return replacement != null;
  }

  /** Creates the replacement with {@link EngineDirectory#createPartialReplacement}. */
  public @Nullable PartialReplacement startPartialReplacement(CorruptStorageException damage) {
    PartialReplacement partial = directory.createPartialReplacement(damage);
    replacement = partial == null ? null : partial.engine();
    return partial;
  }

  /** See {@link EngineDirectory#hasSpaceForCopy}. */
  public boolean hasSpaceForCopy(double share) {
    return directory.hasSpaceForCopy(share);
  }

  /** See {@link EngineDirectory#hasSpaceToContinueCopy}. */
  public boolean hasSpaceToContinueCopy() {
    return directory.hasSpaceToContinueCopy();
  }

  /** Deletes the replacement. The current engine has received every batch. */
  public void abortReplacement() {
    replacement = null;
    withheldKeys.clear();
    mirroredBytes = 0;
    directory.abortReplacement();
  }

  /** Returns the replacement, for the writes that the current engine must not get. */
  public StorageEngine getReplacement() {
    return Objects.requireNonNull(replacement);
  }

  /** Selects whether the replacement gets the puts of a {@link KeySpace#METADATA} key. */
  public void setMirrored(byte[] key, boolean isMirrored) {
    if (isMirrored) {
      withheldKeys.remove(key);
    } else {
      withheldKeys.add(key);
    }
  }

  /** Returns the size of the puts that went to both engines since the previous call. */
  public long takeMirroredBytes() {
    long sizeBytes = mirroredBytes;
    mirroredBytes = 0;
    return sizeBytes;
  }

  /** Durably switches to the replacement. Open cursors and snapshots keep their engine. */
  public void finishReplacement() {
    getReplacement().flush();
    StorageEngine engine = directory.commitReplacement();
    synchronized (this) {
      openPredecessors.add(current);
      current = new Generation(engine, new AtomicInteger());
    }
    replacement = null;
    withheldKeys.clear();
    if (isReclamationUrgent) {
      engine.setReclamationUrgent(true);
    }
  }

  /** Closes the replaced engines that are unused, and returns whether all are closed. */
  public boolean closePredecessors() {
    for (Generation oldest;
        (oldest = openPredecessors.peek()) != null && oldest.userCount.get() == 0; ) {
      openPredecessors.remove().engine.close();
    }
    return openPredecessors.isEmpty();
  }

  /**
   * Deletes the files of the replaced engines, after {@link #closePredecessors} has returned true.
   */
  public void deletePredecessors() {
    directory.deletePredecessors();
  }

  private synchronized Generation acquireGeneration() {
    current.userCount.incrementAndGet();
    return current;
  }

  private <T> T callEngine(Function<StorageEngine, T> call) {
    try (Generation generation = acquireGeneration()) {
      return call.apply(generation.engine);
    }
  }

  private void useEngine(Consumer<StorageEngine> action) {
    try (Generation generation = acquireGeneration()) {
      action.accept(generation.engine);
    }
  }

  @Override
  public byte @Nullable [] get(KeySpace keySpace, byte[] key) {
    try (Generation generation = acquireGeneration()) {
      return generation.engine.get(keySpace, key);
    }
  }

  @Override
  public void write(Consumer<EngineWriter> batch) {
    StorageEngine secondEngine = replacement;
    if (secondEngine == null) {
      current.engine.write(batch);
    } else {
      EngineBatch operations = new EngineBatch();
      batch.accept(operations);
      current.engine.write(operations);
      withheldKeys.forEach(key -> operations.delete(KeySpace.METADATA, key));
      secondEngine.write(operations);
      mirroredBytes += operations.getPutBytes();
    }
  }

  @Override
  public EngineCursor openCursor(KeySpace keySpace) {
    return openCountedCursor(engine -> engine.openCursor(keySpace));
  }

  @Override
  public EngineCursor openRowLookupCursor() {
    return openCountedCursor(StorageEngine::openRowLookupCursor);
  }

  @Override
  public boolean hasRowEntries(byte[] startKey, byte[] endKey, int minCount) {
    return callEngine(engine -> engine.hasRowEntries(startKey, endKey, minCount));
  }

  @Override
  public long estimateStoredBytes(KeySpace keySpace, byte[] startKey, byte[] endKey) {
    return callEngine(engine -> engine.estimateStoredBytes(keySpace, startKey, endKey));
  }

  @Override
  public long estimateRowBytes(byte[] startKey, byte[] endKey) {
    return callEngine(engine -> engine.estimateRowBytes(startKey, endKey));
  }

  /** Ends the use of {@code generation} if {@code opener} fails. */
  private static <T> T openResource(Generation generation, Function<StorageEngine, T> opener) {
    try {
      return opener.apply(generation.engine);
    } catch (RuntimeException exception) {
      generation.close();
      throw exception;
    }
  }

  private EngineCursor openCountedCursor(Function<StorageEngine, EngineCursor> opener) {
    Generation generation = acquireGeneration();
    return new ForwardingCursor(openResource(generation, opener)) {
      @Override
      public void close() {
        super.close();
        generation.close();
      }
    };
  }

  @Override
  public EngineCursor refreshCachedCursor() {
    cachedCursorGeneration.close();
    cachedCursorGeneration = acquireGeneration();
    return cachedCursorGeneration.engine.refreshCachedCursor();
  }

  @Override
  public EngineSnapshot openSnapshot() {
    Generation generation = acquireGeneration();
    EngineSnapshot snapshot = openResource(generation, StorageEngine::openSnapshot);
    return new EngineSnapshot() {
      @Override
      public EngineCursor openCursor(KeySpace keySpace) {
        return snapshot.openCursor(keySpace);
      }

      @Override
      public byte @Nullable [] get(KeySpace keySpace, byte[] key) {
        return snapshot.get(keySpace, key);
      }

      @Override
      public void close() {
        snapshot.close();
        generation.close();
      }

      @Override
      public String toString() {
        return generation.engine.toString();
      }
    };
  }

  @Override
  public void flush() {
    useEngine(StorageEngine::flush);
  }

  @Override
  public void flushGradually() {
    useEngine(StorageEngine::flushGradually);
  }

  @Override
  public ScrubStep scrubFile(ScrubPosition position) {
    return callEngine(engine -> engine.scrubFile(position));
  }

  @Override
  public void checkFiles() {
    useEngine(StorageEngine::checkFiles);
  }

  @Override
  public boolean correctDamage(CorruptStorageException error) {
    return callEngine(engine -> engine.correctDamage(error));
  }

  @Override
  public Optional<DiskSpace> measureDiskSpace() {
    return callEngine(StorageEngine::measureDiskSpace);
  }

  @Override
  public void setNodeWriteRate(long bytesPerSecond) {
    useEngine(engine -> engine.setNodeWriteRate(bytesPerSecond));
  }

  @Override
  public void setReclamationUrgent(boolean isUrgent) {
    isReclamationUrgent = isUrgent;
    useEngine(engine -> engine.setReclamationUrgent(isUrgent));
  }

  @Override
  public boolean areCompactionsPaused() {
    return callEngine(StorageEngine::areCompactionsPaused);
  }

  @Override
  public boolean isReclaimingRanges() {
    return callEngine(StorageEngine::isReclaimingRanges);
  }

  @Override
  public void close() {
    try (StorageEngine _ = current.engine;
        StorageEngine _ = replacement) {
      openPredecessors.forEach(generation -> generation.engine.close());
    }
  }

  @Override
  public String toString() {
    return current.engine.toString();
  }
}
