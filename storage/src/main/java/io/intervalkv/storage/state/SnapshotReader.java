package io.intervalkv.storage.state;

import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.raft.AppliedPosition;
import io.intervalkv.storage.engine.EngineSnapshot;
import io.intervalkv.storage.file.CorruptStorageException;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A consistent snapshot of one replica, confined to the event loop. It retains disk space until it
 * is closed. Later changes to the replica, including its deletion, do not affect it.
 */
public final class SnapshotReader {
  private static final int CHECKSUM_STEP_BYTES = 4 << 20;

  private final BlockingExecutor executor;
  private final EngineSnapshot snapshot;
  private final ReplicaKeys keys;
  private final ReplicaScanner scanner;
  private final AppliedPosition position;
  private final Consumer<CorruptStorageException> onDamage;
  private @Nullable ChunkSource source;
  private boolean isReading;
  private boolean isClosed;

  private SnapshotReader(
      BlockingExecutor executor,
      EngineSnapshot snapshot,
      ReplicaKeys keys,
      AppliedPosition position,
      Consumer<CorruptStorageException> onDamage) {
    this.executor = executor;
    this.snapshot = snapshot;
    this.scanner = new ReplicaScanner(keys);
    this.keys = keys;
    this.onDamage = onDamage;
    this.position = position;
  }

  /** Takes the snapshot after the queued batches, the last of which ends at {@code position}. */
  static void openReader(
      StateStore store,
      ReplicaState replica,
      AppliedPosition position,
      Consumer<SnapshotReader> callback,
      Runnable onDamage) {
    int rewriteCount = store.getDamage().getRewriteCount();
    Consumer<CorruptStorageException> damageHandler =
        cause -> {
          onDamage.run();
          store.getDamage().reportFailedRead(replica, rewriteCount, cause);
        };
    store
        .getWriteScheduler()
        .<EngineSnapshot>submitTask(
            0,
            store.getEngine()::openSnapshot,
            snapshot ->
                callback.accept(
                    new SnapshotReader(
                        store.getBackgroundExecutor(),
                        snapshot,
                        replica.getKeys(),
                        position,
                        damageHandler)));
  }

  void setSource(ChunkSource chunkSource) {
    source = chunkSource;
  }

  public AppliedPosition getPosition() {
    return position;
  }

  /**
   * Reads the next chunk, which exceeds {@code targetBytes} by at most one entry. Only one read may
   * be in progress. {@code callback} does not run after {@link #close}, or after a checksum error,
   * which the {@link DamageListener} gets.
   */
  public void readChunk(int targetBytes, Consumer<SnapshotChunk> callback) {
    ChunkSource chunkSource = Objects.requireNonNull(source);
    runScanStep(() -> chunkSource.readChunk(snapshot, targetBytes), callback);
  }

  /** Creates the query of the next step of a repair, and closes this reader. */
  void createQuery(int targetBytes, Consumer<RepairQuery> callback) {
    runScanStep(
        () -> RepairQuery.createNextQuery(snapshot, keys, targetBytes),
        query -> {
          close();
          callback.accept(query);
        });
  }

  /** Reads all entries, and closes this reader. */
  void computeChecksum(ChecksumVisitor visitor, Consumer<ReplicaChecksum> callback) {
    runScanStep(
        () -> scanner.scanEntries(snapshot, CHECKSUM_STEP_BYTES, visitor),
        isComplete -> {
          if (isComplete) {
            close();
            callback.accept(
                new ReplicaChecksum(position.position().index(), visitor.getChecksum()));
          } else {
            computeChecksum(visitor, callback);
          }
        });
  }

  private <T> void runScanStep(Supplier<T> step, Consumer<T> callback) {
    if (isReading || isClosed) {
      throw new InvariantViolationError(
          "snapshot read with isReading=%b, isClosed=%b".formatted(isReading, isClosed));
    }
    isReading = true;
    executor.submit(
        () ->
            CheckedReads.runRead(
                step,
                callback,
                cause -> {
                  close();
                  onDamage.accept(cause);
                }),
        completion -> {
          isReading = false;
          if (isClosed) {
            releaseSnapshot();
          } else {
            completion.run();
          }
        });
  }

  /** Releases the snapshot once a read in progress has ended. Repeated calls have no effect. */
  public void close() {
    if (!isClosed && !isReading) {
      releaseSnapshot();
    }
    isClosed = true;
  }

  private void releaseSnapshot() {
    executor.submit(
        () -> {
          snapshot.close();
          return true;
        },
        _ -> {});
  }
}
