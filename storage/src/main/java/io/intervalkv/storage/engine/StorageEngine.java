package io.intervalkv.storage.engine;

import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.ScrubPosition;
import io.intervalkv.storage.file.ScrubStep;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A blocking, thread-safe, ordered key-value store without a log of its own. After a crash, its
 * content is the result of a prefix of the written batches that includes all flushed ones.
 */
public interface StorageEngine extends EngineReader, AutoCloseable {
  int MAX_KEY_BYTES = 10 * 1024;

  /** The length of the key prefix that bloom filters of {@link KeySpace#ROWS} cover. */
  int ROW_PREFIX_BYTES = 8;

  /**
   * Applies the operations that {@code batch} passes to its argument, atomically and in order.
   * {@code batch} may read the engine, and does not see its own operations.
   */
  void write(Consumer<EngineWriter> batch);

  /**
   * Opens a cursor on {@link KeySpace#ROWS} that uses bloom filters. The {@code startKey} and
   * {@code endKey} of each seek must share their first {@link #ROW_PREFIX_BYTES} bytes. Each step
   * may see later batches than the previous one.
   */
  EngineCursor openRowLookupCursor();

  /**
   * Returns the engine's one row lookup cursor that never waits for the disk: its seeks throw
   * {@link CacheMissException} instead. It sees the batches written before this call, and retains
   * their memory and files until the next call. Only one thread at a time may use it, and none
   * closes it.
   */
  EngineCursor refreshCachedCursor();

  /**
   * Returns whether a cursor on {@link KeySpace#ROWS} would step over about {@code minCount}
   * entries or more from {@code startKey} to {@code endKey}. Deleted entries count until they are
   * compacted. The cost does not depend on further entries.
   */
  boolean hasRowEntries(byte[] startKey, byte[] endKey, int minCount);

  /**
   * Returns about the size of the flushed entries of {@link KeySpace#ROWS} from {@code startKey} to
   * {@code endKey}, with the deleted ones that a cursor would step over. It reads no rows. An
   * engine that keeps no deleted entries may return 0.
   */
  default long estimateRowBytes(byte[] startKey, byte[] endKey) {
    return 0;
  }

  /** Returns about the live size of the entries in a range, without reading them. */
  long estimateStoredBytes(KeySpace keySpace, byte[] startKey, byte[] endKey);

  EngineSnapshot openSnapshot();

  /** Makes all batches durable that were written before the call. */
  void flush();

  /** Is like {@link #flush}, but may take seconds, to leave the disk to other writers. */
  default void flushGradually() {
    flush();
  }

  /**
   * Verifies the next part of the engine's files, bypassing the caches. One call runs at a time.
   *
   * @throws CorruptStorageException if that part is damaged
   */
  ScrubStep scrubFile(ScrubPosition position);

  /**
   * Reads no data.
   *
   * @throws CorruptStorageException if background work has found damage since the previous call, or
   *     the files were deleted
   */
  default void checkFiles() {}

  /**
   * Tries to restore the exact content of the file whose read has thrown {@code error}, and returns
   * whether that read is worth a retry. It returns true at most once per correction, which
   * background work may have made.
   */
  default boolean correctDamage(CorruptStorageException error) {
    return false;
  }

  /** Returns the space of the engine's file system, unless it has none or cannot measure it. */
  default Optional<DiskSpace> measureDiskSpace() {
    return Optional.empty();
  }

  /** Sets the rate from which the engine computes the node's {@link DiskBudget}. */
  default void setNodeWriteRate(long bytesPerSecond) {}

  /** While {@code isUrgent}, the space of deleted entries returns at once, at any cost in I/O. */
  default void setReclamationUrgent(boolean isUrgent) {}

  /**
   * Returns whether it is returning the space of deleted ranges, without which the disk could not
   * take their replacements. It does not block.
   */
  default boolean isReclaimingRanges() {
    return false;
  }

  /** Returns whether its compactions pause for lack of disk space. It does not block. */
  default boolean areCompactionsPaused() {
    return false;
  }

  /**
   * Releases all resources, including open snapshots. It does not flush. No other call may be in
   * progress, and no cursor may be open.
   */
  @Override
  void close();
}
