package io.intervalkv.storage.state;

import java.util.ArrayList;
import java.util.List;

/** Runs the steps of a repair between two replicas, without a network. */
record RepairSteps(
    SeededRuntime sourceRuntime,
    ReplicaState source,
    SeededRuntime targetRuntime,
    ReplicaState target) {
  private static final int CHUNK_BYTES = 128 << 10;

  /** Installs a snapshot of the idle source, and repairs the target. */
  List<byte[]> repairReplica() {
    installSnapshot();
    return finishRepair();
  }

  /** Returns the chunks of the remaining steps. */
  List<byte[]> finishRepair() {
    List<byte[]> chunks = new ArrayList<>();
    while (target.getRepair().needsStep()) {
      for (byte[] chunk : readChunks(startStep())) {
        chunks.add(chunk);
        writeChunk(chunk);
      }
      target.getRepair().finishStep();
    }
    targetRuntime.runUntil(target::isComplete);
    return chunks;
  }

  void installSnapshot() {
    List<byte[]> chunks = readChunks(RepairQuery.createSnapshotQuery(0));
    targetRuntime.<ShardState.MemoryImage>awaitResult(
        callback ->
            target.installSnapshot(
                ShardModel.getPosition((int) source.getAppliedIndex()), chunks, callback));
  }

  RepairQuery startStep() {
    return targetRuntime.awaitResult(
        callback -> target.getRepair().startStep(CHUNK_BYTES, callback));
  }

  void writeChunk(byte[] chunk) {
    targetRuntime.awaitCompletion(
        callback -> target.getRepair().writeChunk(chunk, source.getAppliedIndex(), callback));
  }

  List<byte[]> readChunks(RepairQuery query) {
    return readChunks(query, CHUNK_BYTES);
  }

  List<byte[]> readChunks(RepairQuery query, int chunkBytes) {
    SnapshotReader reader =
        sourceRuntime.awaitResult(callback -> source.openSnapshot(query.data(), callback));
    List<byte[]> chunks = new ArrayList<>();
    SnapshotChunk chunk;
    do {
      chunk = sourceRuntime.awaitResult(callback -> reader.readChunk(chunkBytes, callback));
      chunks.add(chunk.data());
    } while (!chunk.isLast());
    reader.close();
    return chunks;
  }
}
