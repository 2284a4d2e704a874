package io.intervalkv.storage.engine;

import io.intervalkv.storage.file.CorruptStorageException;
import org.jspecify.annotations.Nullable;

/**
 * Holds the current engine of one loop, its replacement and its predecessors. All methods block.
 */
public interface EngineDirectory {
  /**
   * Opens the current engine, and deletes an uncommitted replacement. An engine that is too damaged
   * to open becomes the predecessor of an empty one.
   */
  StorageEngine openEngine();

  /** Returns whether {@link #openEngine} has started an empty engine in place of a damaged one. */
  default boolean hasDiscardedEngine() {
    return false;
  }

  /**
   * Stops the current engine's background work, which its damage would fail forever.
   *
   * @return an empty engine, or null while the disk has no space for a copy of the current one
   */
  @Nullable StorageEngine createReplacement();

  /**
   * Is like {@link #createReplacement}, but needs space only for the key range of the table that
   * {@code damage} names.
   *
   * @return null if it names no table, or the disk has no space for that range
   */
  @Nullable PartialReplacement createPartialReplacement(CorruptStorageException damage);

  /** Returns whether the disk has space for {@code share} times the current engine's files. */
  boolean hasSpaceForCopy(double share);

  /** Returns whether a flush of both engines would leave space for the log and for one batch. */
  boolean hasSpaceToContinueCopy();

  /** Closes and deletes the replacement, and resumes the current engine's background work. */
  void abortReplacement();

  /** Durably makes the flushed replacement the current engine, and returns that. */
  StorageEngine commitReplacement();

  /** Deletes the predecessors, which must be closed. */
  void deletePredecessors();
}
