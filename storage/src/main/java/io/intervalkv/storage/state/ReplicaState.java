package io.intervalkv.storage.state;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.raft.AppliedPosition;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.raft.Membership;
import io.intervalkv.storage.engine.EngineBatch;
import io.intervalkv.storage.engine.StorageEngine;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica in a {@link StateStore}: the {@link ShardState} of its state machine, and the
 * operations of its host. Confined to the event loop.
 *
 * <p>{@link #installSnapshot}, {@link #deleteData} and {@link #delete} cancel the callbacks of all
 * earlier reads, {@link #runAfterWritten} calls and repair steps, whose results would describe
 * discarded data.
 */
public final class ReplicaState implements ShardState {

  /**
   * READY becomes INSTALLING by {@link #installSnapshot}; so does LOST, which follows damage or
   * {@link #deleteData}. INSTALLING becomes READY after a flush, and a {@link ReplicaRepair}
   * follows. Every phase can become DELETED, which is final.
   */
  private enum Phase {
    READY,
    LOST,
    INSTALLING,
    DELETED
  }

  private final StateStore store;
  private final WriteScheduler writeScheduler;
  private final ReplicaKeys keys;
  private final ReplicaStorage storage;
  private ReplicaReader reader;
  private CollectionScheduler collectionScheduler;
  private KeyFilter keyFilter;
  private ReplicaRepair repair;
  private Phase phase;
  private @Nullable DamageListener damageListener;

  /** Incremented when the data is discarded, to cancel callbacks. */
  private int generation;

  /** The index of the last entry of the sealed buffers. */
  private long sealedIndex;

  private final EntryMutations entryMutations = new EntryMutations();

  private MutationBuffer buffer;

  /** The buffers that the engine may lack, newest first: {@link #buffer}, then the sealed ones. */
  private final ArrayDeque<MutationBuffer> buffers = new ArrayDeque<>();

  /** Saves the next buffer from growing its index again, and young collections from copying it. */
  private @Nullable RowBuffer spareRows;

  /** Whether {@link #buffer} covers an entry. */
  private boolean isDirty;

  private VoteTable votes = new VoteTable();

  private RetentionBounds bounds;
  private RetentionBounds appliedBounds;
  private @Nullable AppliedPosition appliedPosition;

  /** That of the last written batch or install. */
  private @Nullable AppliedPosition storedPosition;

  private long flushedIndex;
  private long sizeBytes;

  ReplicaState(
      StateStore store,
      ReplicaKeys keys,
      ReplicaStorage storage,
      ReplicaStorage.LoadedState loaded) {
    this.store = store;
    this.writeScheduler = store.getWriteScheduler();
    this.keys = keys;
    this.storage = storage;
    startBuffer();
    startReader();
    restoreState(loaded);
  }

  void restoreState(ReplicaStorage.LoadedState loaded) {
    phase = loaded.isSnapshotRequired() ? Phase.LOST : Phase.READY;
    repair = new ReplicaRepair(store, this, collectionScheduler, !loaded.isRepairPending());
    votes.restoreVotes(loaded.voteIds(), loaded.memoryImage().votes());
    bounds = loaded.bounds();
    appliedBounds = bounds;
    appliedPosition = loaded.position();
    sealedIndex = getAppliedIndex();
    markPositionFlushed();
  }

  void markPositionFlushed() {
    storedPosition = appliedPosition;
    flushedIndex = getAppliedIndex();
  }

  @Override
  public void putRow(Key key, long version, byte @Nullable [] value, long previousVersion) {
    requirePhase(Phase.READY);
    entryMutations.addRow(keys, key, version, value, previousVersion);
  }

  @Override
  public void putEncodedRow(
      byte[] source,
      int keyOffset,
      int valueOffset,
      int valueLength,
      long version,
      long previousVersion) {
    requirePhase(Phase.READY);
    entryMutations.addRow(
        keys, source, keyOffset, source, valueOffset, valueLength, version, previousVersion);
  }

  @Override
  public @Nullable Encodable putVote(
      long creationMicros, long nonce, int homePosition, Encodable vote) {
    requirePhase(Phase.READY);
    return votes.changeVote(creationMicros, nonce, homePosition, vote);
  }

  @Override
  public @Nullable Encodable removeVote(long creationMicros, long nonce, int homePosition) {
    requirePhase(Phase.READY);
    return votes.changeVote(creationMicros, nonce, homePosition, null);
  }

  @Override
  public void prefetchVotes(int entryBytes) {
    votes.prefetchVotes(entryBytes);
  }

  @Override
  public Collection<Encodable> getVotes() {
    return votes.getVotes();
  }

  @Override
  public void putOutcome(
      OutcomeClass outcomeClass, long creationMicros, long nonce, int homePosition, long version) {
    requirePhase(Phase.READY);
    entryMutations.addOutcome(outcomeClass, creationMicros, nonce, homePosition, version);
  }

  @Override
  public void putHeader(Encodable header) {
    requirePhase(Phase.READY);
    entryMutations.setHeader(header);
  }

  @Override
  public void setFormatVersion(int formatVersion) {
    storage.formatVersion = formatVersion;
  }

  @Override
  public void setGcVersion(long gcVersion) {
    requirePhase(Phase.READY);
    bounds = bounds.raiseGcVersion(gcVersion);
  }

  @Override
  public void dropOutcomesBefore(OutcomeClass outcomeClass, long creationMicros) {
    requirePhase(Phase.READY);
    bounds = bounds.raiseOutcomeMicros(outcomeClass, creationMicros);
  }

  /** Ends the log entry at {@code position}. Only the mutations of ended entries are written. */
  public void markApplied(LogPosition position, Membership membership) {
    requirePhase(Phase.READY);
    // Queue records and outcome entries are keyed by index: a repeated one would overwrite them.
    if (appliedPosition != null && position.index() <= getAppliedIndex()) {
      throw new InvariantViolationError(
          "shardId=%d applies index=%d after appliedIndex=%d"
              .formatted(keys.shardId(), position.index(), getAppliedIndex()));
    }
    // A filter that is built during a repair would lack the repaired rows.
    if (!repair.needsStep()) {
      keyFilter.startEntry(getAppliedIndex(), getStoredIndex());
    }
    entryMutations.addRowsToFilter(keyFilter);
    appliedPosition = new AppliedPosition(position, membership);
    long previousBytes = buffer.sizeBytes;
    entryMutations.moveToBuffer(buffer);
    votes.finishEntry();
    appliedBounds = bounds;
    if (!isDirty) {
      isDirty = true;
      writeScheduler.markDirty(this);
    }
    writeScheduler.addBufferedBytes(this, buffer.sizeBytes - previousBytes, buffer.sizeBytes);
  }

  @Override
  public long getAppliedIndex() {
    return appliedPosition == null ? 0 : appliedPosition.position().index();
  }

  /** Returns the result of the last {@link StateStore#measureReplicas}. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  void setSizeBytes(long newSizeBytes) {
    sizeBytes = newSizeBytes;
  }

  /** Returns an index that the stored position is at or above after any crash. */
  public long getFlushedIndex() {
    return flushedIndex;
  }

  @Override
  public void runAfterWritten(Runnable callback) {
    requirePhase(Phase.READY);
    store.getLoop().execute(bindToGeneration(callback));
  }

  @Override
  public boolean mayContainKey(Key key) {
    return keyFilter.mayContainKey(key);
  }

  @Override
  public void readRows(
      List<RowQuery> queries,
      int maxValueBytes,
      int maxTotalBytes,
      Consumer<List<StoredRow>> callback) {
    requirePhase(Phase.READY);
    reader.readRows(new RowLookup(queries, maxValueBytes, maxTotalBytes), callback);
  }

  @Override
  public void findOutcome(AttemptId id, List<OutcomeClass> outcomeClasses, LongConsumer callback) {
    requirePhase(Phase.READY);
    reader.findOutcome(id, outcomeClasses, callback);
  }

  @Override
  public void scanRows(
      ScanRange range,
      long version,
      boolean isReverse,
      PageLimits limits,
      Consumer<RowPage> callback) {
    requirePhase(Phase.READY);
    reader.scanRows(range, version, isReverse, limits, callback);
  }

  @Override
  public void enumerateRows(
      @Nullable String namespace,
      @Nullable Key afterKey,
      long version,
      PageLimits limits,
      Consumer<RowPage> callback) {
    requirePhase(Phase.READY);
    reader.enumerateRows(namespace, afterKey, version, limits, callback);
  }

  @Override
  public void findNextVersion(ScanRange range, long version, LongConsumer callback) {
    requirePhase(Phase.READY);
    reader.findNextVersion(range, version, callback);
  }

  @Override
  public void preloadRows(byte[] position, PageLimits limits, Consumer<PreloadPage> callback) {
    requirePhase(Phase.READY);
    reader.preloadRows(position, limits, callback);
  }

  /**
   * Opens the answer to the {@link RepairQuery#data} of another replica, at the position of the
   * last {@link #markApplied} or install, which must exist. {@code callback} always runs, and must
   * eventually close the reader.
   *
   * @throws MalformedDataException if {@code query} is invalid or belongs to another shard
   */
  public void openSnapshot(byte[] query, Consumer<SnapshotReader> callback) {
    ChunkSource source = ChunkSource.decodeQuery(query, keys);
    openReader(
        snapshot -> {
          snapshot.setSource(source);
          callback.accept(snapshot);
        },
        () -> {});
  }

  void openReader(Consumer<SnapshotReader> callback, Runnable onDamage) {
    requirePhase(Phase.READY);
    AppliedPosition position = requireAppliedPosition();
    writeBuffer();
    SnapshotReader.openReader(store, this, position, callback, onDamage);
  }

  /**
   * Computes a checksum at the position of the last {@link #markApplied} or install, which must
   * exist. Replicas of a shard have equal checksums at equal indexes. One of the callbacks always
   * runs.
   */
  public void computeChecksum(Consumer<ReplicaChecksum> callback, Runnable onDamage) {
    ChecksumVisitor visitor = new ChecksumVisitor(appliedBounds);
    openReader(snapshot -> snapshot.computeChecksum(visitor, callback), onDamage);
  }

  /** Deletes an incomplete copy for its space. The replica then needs a snapshot. */
  public void deleteData() {
    writeBuffer();
    discardData(Phase.LOST);
    store.submitDeletion(this, storage::deleteData, () -> {});
  }

  /** Returns the repair that follows the latest {@link #installSnapshot}, also after a restart. */
  public ReplicaRepair getRepair() {
    requirePhase(Phase.READY);
    return repair;
  }

  /**
   * Moves this replica to {@code position}, atomically. It keeps its rows and outcomes for {@link
   * #getRepair}. The {@link ShardState} methods must not be called until {@code callback} runs,
   * when the snapshot is durable.
   *
   * @param chunks the answer to {@link RepairQuery#createSnapshotQuery}
   * @throws MalformedDataException if a chunk is invalid or belongs to another shard; nothing
   *     changes then
   */
  public void installSnapshot(
      AppliedPosition position, List<byte[]> chunks, Consumer<MemoryImage> callback) {
    EngineBatch snapshot = new EngineBatch();
    chunks.forEach(chunk -> SnapshotSource.decodeChunk(chunk, keys, snapshot));
    writeBuffer();
    discardData(Phase.INSTALLING);
    int installGeneration = generation;
    writeScheduler.submitReadingTask(
        () -> storage.installSnapshot(position, snapshot),
        loaded -> {
          storedPosition = position;
          store.flushUrgently(
              () -> {
                if (generation == installGeneration) {
                  restoreState(loaded);
                  callback.accept(loaded.memoryImage());
                }
              });
        },
        cause -> store.getDamage().reportLostReplica(this, cause));
  }

  /** Deletes this replica durably. Once {@code callback} runs, the shard may be opened again. */
  public void delete(Runnable callback) {
    discardData(Phase.DELETED);
    Runnable completion =
        () -> {
          store.removeReplica(keys.shardId());
          callback.run();
        };
    // A rewrite must not meet a new replica under the keys of one that it copies.
    StoreDamage damage = store.getDamage();
    damage.runWhenIntact(
        () ->
            store.submitDeletion(
                this,
                storage::deleteReplica,
                () -> store.flushUrgently(() -> damage.runWhenIntact(completion))));
  }

  public void setDamageListener(DamageListener listener) {
    damageListener = listener;
  }

  /** Returns whether a checksum error has made the state unusable, and no install may start yet. */
  public boolean isAwaitingRewrite() {
    return store.getDamage().isAffected(this);
  }

  /** Returns whether the next chunk of a repair should wait for the space of discarded data. */
  public boolean isAwaitingSpace() {
    return store.getEngine().isReclaimingRanges();
  }

  /** Returns whether the replica has all of its data, so that it may answer requests. */
  public boolean isComplete() {
    return isReadable() && repair.isComplete();
  }

  /** Returns false while the replica needs or installs a snapshot, and after {@link #delete}. */
  public boolean isReadable() {
    return phase == Phase.READY;
  }

  @Nullable DamageListener getDamageListener() {
    return damageListener;
  }

  /**
   * Stops all writes, and returns the blocking action that invalidates a partial copy in an engine.
   */
  Consumer<StorageEngine> abandonData() {
    if (phase == Phase.DELETED) {
      return engine -> new ReplicaStorage(engine, keys).deleteReplica();
    }
    StoreDamage.notifyHost(this, DamageListener::onStateUnusable);
    discardData(Phase.LOST);
    AppliedPosition position = appliedPosition;
    return engine -> new ReplicaStorage(engine, keys).markDataLost(position);
  }

  private void discardData(Phase newPhase) {
    if (phase == Phase.DELETED) {
      throw new InvariantViolationError("shardId=" + keys.shardId() + " is deleted");
    }
    phase = newPhase;
    generation++;
    entryMutations.clearMutations();
    writeScheduler.markClean(this, buffer.sizeBytes);
    buffer.releaseMemory();
    buffers.clear();
    startBuffer();
    votes = new VoteTable();
    collectionScheduler.cancelSteps();
    keyFilter.cancelScan();
    reader.cancelReads();
    startReader();
  }

  private void startReader() {
    reader = new ReplicaReader(store, this, storage.getDeletedRanges(), buffers);
    collectionScheduler = new CollectionScheduler(store, storage, reader);
    keyFilter = new KeyFilter(store, keys.hashRange());
  }

  private void startBuffer() {
    SlabPool slabPool = store.getSlabPool();
    buffer = new MutationBuffer(spareRows == null ? new RowBuffer(slabPool) : spareRows, slabPool);
    spareRows = null;
    buffers.addFirst(buffer);
    isDirty = false;
  }

  /** Runs {@code callback} once the engine has {@code awaitedBuffer}, one of {@link #buffers}. */
  void runAfterStored(MutationBuffer awaitedBuffer, Runnable callback) {
    awaitedBuffer.writeCallbacks.add(callback);
    writeBufferIfAwaited();
  }

  /** While an earlier batch is being written, more readers can join the next one. */
  private void writeBufferIfAwaited() {
    if (buffers.size() == 1 && !buffer.writeCallbacks.isEmpty()) {
      writeBuffer();
    }
  }

  /** Queues the write of the entries through {@code index}, which are applied. */
  void writeBufferThrough(long index) {
    if (sealedIndex < index) {
      writeBuffer();
    }
  }

  /** Seals the buffer and queues its write, unless it covers no entry. */
  void writeBuffer() {
    if (!isDirty) {
      return;
    }
    ReplicaBatch batch = new ReplicaBatch(requireAppliedPosition(), buffer, appliedBounds);
    writeScheduler.markClean(this, buffer.sizeBytes);
    buffer.voteChanges = votes.sealChanges();
    sealedIndex = getAppliedIndex();
    startBuffer();
    Runnable completion = bindToGeneration(() -> completeBatch(batch));
    writeScheduler.submitTask(
        batch.mutations().sizeBytes,
        () -> storage.writeBatch(batch),
        () -> {
          completion.run();
          batch.mutations().releaseMemory();
          spareRows = batch.mutations().rows;
        });
  }

  private void completeBatch(ReplicaBatch batch) {
    storedPosition = batch.position();
    buffers.removeLast();
    batch.mutations().writeCallbacks.forEach(Runnable::run);
    writeBufferIfAwaited();
    collectionScheduler.collectGarbage();
  }

  /** Returns the action that records the completion of an engine flush that starts now. */
  Runnable prepareFlush() {
    long index = getStoredIndex();
    return phase == Phase.READY
        ? bindToGeneration(() -> flushedIndex = Math.max(flushedIndex, index))
        : () -> {};
  }

  private Runnable bindToGeneration(Runnable callback) {
    int boundGeneration = generation;
    return () -> {
      if (generation == boundGeneration) {
        callback.run();
      }
    };
  }

  <T> Consumer<T> bindToGeneration(Consumer<T> callback) {
    int boundGeneration = generation;
    return result -> {
      if (generation == boundGeneration) {
        callback.accept(result);
      }
    };
  }

  private AppliedPosition requireAppliedPosition() {
    if (appliedPosition == null) {
      throw new InvariantViolationError("shardId=" + keys.shardId() + " has no applied position");
    }
    return appliedPosition;
  }

  private void requirePhase(Phase expectedPhase) {
    if (phase != expectedPhase) {
      throw new InvariantViolationError(
          "shardId=%d is in phase %s, expected %s".formatted(keys.shardId(), phase, expectedPhase));
    }
  }

  /** Returns the index of the last batch that has left {@link #buffers}. */
  long getStoredIndex() {
    return storedPosition == null ? 0 : storedPosition.position().index();
  }

  @Nullable AppliedPosition getStoredPosition() {
    return storedPosition;
  }

  RetentionBounds getAppliedBounds() {
    return appliedBounds;
  }

  ReplicaStorage getStorage() {
    return storage;
  }

  ReplicaKeys getKeys() {
    return keys;
  }
}
