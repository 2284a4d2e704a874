package io.intervalkv.storage.state;

import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.raft.AppliedPosition;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A consistent snapshot of one replica, confined to the event loop. It retains disk space until it
 * is closed. Later changes to the replica, including its deletion, do not affect it.
 */
public final class SnapshotReader {
  private final BlockingExecutor executor;
  private final ReplicaScanner scanner;
  private final AppliedPosition position;
  private boolean isReading;
  private boolean isClosed;

  SnapshotReader(BlockingExecutor executor, ReplicaScanner scanner, AppliedPosition position) {
    this.executor = executor;
    this.scanner = scanner;
    this.position = position;
  }

  public AppliedPosition getPosition() {
    return position;
  }

  /**
   * Reads the next chunk, which exceeds {@code targetBytes} by at most one entry. Only one read may
   * be in progress. {@code callback} does not run after {@link #close}.
   */
  public void readChunk(int targetBytes, Consumer<SnapshotChunk> callback) {
    runScanStep(source -> ChunkFormat.readChunk(source, targetBytes), callback);
  }

  <T> void runScanStep(Function<ReplicaScanner, T> step, Consumer<T> callback) {
    if (isReading || isClosed) {
      throw new InvariantViolationError(
          "snapshot read with isReading=%b, isClosed=%b".formatted(isReading, isClosed));
    }
    isReading = true;
    executor.submit(
        () -> step.apply(scanner),
        result -> {
          isReading = false;
          if (isClosed) {
            releaseSnapshot();
          } else {
            callback.accept(result);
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
          scanner.closeSnapshot();
          return true;
        },
        _ -> {});
  }
}
