package io.intervalkv.storage.state;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.codec.Encodable;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one shard on one replica, confined to its event loop.
 *
 * <p>Mutations accumulate in memory and are written in the background, in atomic batches that end
 * at log entry boundaries. The stored state is therefore always the exact state at one applied
 * position. A read sees at least the entries that were applied before the call. Callbacks run on
 * the event loop, never during a call to this interface.
 */
public interface ShardState {
  /** The value that {@link #putOutcome} stores for an abort. */
  long ABORTED = 0;

  /** The result of {@link #findOutcome} if no record exists. */
  long NO_OUTCOME = -1;

  /**
   * The part of the state that a state machine keeps in memory, as of startup or of an installed
   * snapshot.
   *
   * @param header the last argument of {@link #putHeader}, or null if it was never called
   * @param votes the records of {@link #putVote} that were not removed, in a deterministic order
   */
  record MemoryImage(byte @Nullable [] header, List<byte[]> votes) {}

  /**
   * Adds a version of {@code key}.
   *
   * @param value null for a tombstone
   * @param previousVersion the version of the row or tombstone that this one supersedes, or 0.
   *     Garbage collection deletes exactly that row, and this one if it is a tombstone, once {@link
   *     #setGcVersion} reaches {@code version}.
   */
  void putRow(Key key, long version, byte @Nullable [] value, long previousVersion);

  /**
   * Like {@link #putRow}, for a row in {@code source}, which must not change before the entry ends.
   *
   * @param keyOffset the position of the result of {@link Key#encode}
   * @param valueLength {@link StoredRow#ABSENT} for a tombstone
   */
  void putEncodedRow(
      byte[] source,
      int keyOffset,
      int valueOffset,
      int valueLength,
      long version,
      long previousVersion);

  /**
   * Stores an undecided vote, and returns the one that it replaces. A vote is immutable, and is
   * encoded on another thread unless it is removed within the same batch.
   */
  default @Nullable Encodable putVote(AttemptId id, Encodable vote) {
    return putVote(id.creationMicros(), id.nonce(), id.homePosition(), vote);
  }

  /** Takes the fields of the id, so that the caller need not allocate one. */
  @Nullable Encodable putVote(long creationMicros, long nonce, int homePosition, Encodable vote);

  /** Removes and returns the vote of {@code id}. */
  default @Nullable Encodable removeVote(AttemptId id) {
    return removeVote(id.creationMicros(), id.nonce(), id.homePosition());
  }

  @Nullable Encodable removeVote(long creationMicros, long nonce, int homePosition);

  /**
   * Loads the vote table into the CPU's cache, if an entry of {@code entryBytes} gains from that.
   */
  void prefetchVotes(int entryBytes);

  /** Returns the votes in a deterministic order. Those of the memory image are opaque bytes. */
  Collection<Encodable> getVotes();

  /** Records a commit version or {@link #ABORTED}. Called at most once per id. */
  default void putOutcome(OutcomeClass outcomeClass, AttemptId id, long version) {
    putOutcome(outcomeClass, id.creationMicros(), id.nonce(), id.homePosition(), version);
  }

  void putOutcome(
      OutcomeClass outcomeClass, long creationMicros, long nonce, int homePosition, long version);

  /** Replaces the state machine's scalar fields. {@code header} is immutable and encoded later. */
  void putHeader(Encodable header);

  /** Permits the encodings of {@code formatVersion}, which must be active in the cluster. */
  void setFormatVersion(int formatVersion);

  /** Permits the deletion of rows that no read at or above {@code gcVersion} can return. */
  void setGcVersion(long gcVersion);

  /** Permits the deletion of the records of ids that were created before {@code creationMicros}. */
  void dropOutcomesBefore(OutcomeClass outcomeClass, long creationMicros);

  /** Returns the index of the last applied log entry, or 0. Reads see all its mutations. */
  long getAppliedIndex();

  /** Runs {@code callback} once reads see the entry that is being applied. */
  void runAfterWritten(Runnable callback);

  /**
   * Returns false only if {@link #readRows} would find neither a row nor a tombstone of {@code
   * key}. It reads only memory.
   */
  boolean mayContainKey(Key key);

  /**
   * Looks up rows. The result has one element per query. A value is loaded if it is at most {@code
   * maxValueBytes} long and fits into what earlier values left of {@code maxTotalBytes}. A value of
   * the size of a counter is always loaded. The rows are not one snapshot: each reflects an entry
   * that was applied between the call and {@code callback}.
   */
  void readRows(
      List<RowQuery> queries,
      int maxValueBytes,
      int maxTotalBytes,
      Consumer<List<StoredRow>> callback);

  /**
   * Reads the first page of {@code range}, or the last if {@code isReverse}, at {@code version}.
   */
  void scanRows(
      ScanRange range,
      long version,
      boolean isReverse,
      PageLimits limits,
      Consumer<RowPage> callback);

  /**
   * Reads a page of this shard's part of {@code namespace} at {@code version}, in storage order.
   *
   * @param namespace null selects all namespaces
   * @param afterKey the previous page's last key, or null for the first page
   */
  void enumerateRows(
      @Nullable String namespace,
      @Nullable Key afterKey,
      long version,
      PageLimits limits,
      Consumer<RowPage> callback);

  /**
   * Finds the lowest version above {@code version} of a row or tombstone in {@code range}, or 0.
   * After very many writes in the range, the result may be too low.
   */
  void findNextVersion(ScanRange range, long version, LongConsumer callback);

  /**
   * Reads a page of rows for a cache, in the background. Each row is the latest of its key when
   * {@code callback} runs. The pages may omit any row.
   *
   * @param position empty for the first page
   */
  void preloadRows(byte[] position, PageLimits limits, Consumer<PreloadPage> callback);

  /** Finds the record of {@code id}: a commit version, {@link #ABORTED} or {@link #NO_OUTCOME}. */
  void findOutcome(AttemptId id, List<OutcomeClass> outcomeClasses, LongConsumer callback);
}
