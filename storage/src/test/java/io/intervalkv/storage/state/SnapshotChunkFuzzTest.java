package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.memory.MemoryEngine;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/**
 * Uses the input as a snapshot, a query, and a chunk of each phase of a repair. A replica that has
 * accepted it must finish its repair, load, and be deletable.
 */
public class SnapshotChunkFuzzTest {
  public static void fuzzerTestOneInput(byte[] input) {
    countAcceptances(input);
  }

  private static int countAcceptances(byte[] input) {
    SeededRuntime runtime = new SeededRuntime(new SplittableRandom(1));
    MemoryEngine engine = new MemoryEngine();
    ReplicaState state = openReplica(runtime, engine);
    ReplicaState source = openReplica(runtime, new MemoryEngine());
    source.markApplied(ShardModel.getPosition(1).position(), ShardModel.MEMBERSHIP);
    RepairSteps steps = new RepairSteps(runtime, source, runtime, state);
    int acceptanceCount = countAcceptance(() -> steps.readChunks(new RepairQuery(input, 0)));
    acceptanceCount +=
        countAcceptance(
            () ->
                runtime.<ShardState.MemoryImage>awaitResult(
                    callback ->
                        state.installSnapshot(
                            ShardModel.getPosition(1), List.of(input), callback)));
    steps.installSnapshot();
    while (state.getRepair().needsStep()) {
      List<byte[]> chunks = steps.readChunks(steps.startStep());
      acceptanceCount += countAcceptance(() -> steps.writeChunk(input));
      chunks.forEach(steps::writeChunk);
      state.getRepair().finishStep();
    }
    runtime.<ReplicaChecksum>awaitResult(callback -> state.computeChecksum(callback, () -> {}));
    runtime.awaitCompletion(state::delete);
    try (EngineCursor cursor = engine.openCursor(KeySpace.ROWS)) {
      assertThat(cursor.seek(new byte[0], RowFormat.END_KEY)).as("a row remains").isFalse();
    }
    return acceptanceCount;
  }

  private static int countAcceptance(Runnable action) {
    try {
      action.run();
      return 1;
    } catch (MalformedDataException _) {
      return 0;
    }
  }

  private static ReplicaState openReplica(SeededRuntime runtime, MemoryEngine engine) {
    StateExecutors executors = new StateExecutors(runtime, runtime, runtime);
    return StateStore.openStore(runtime, engine, executors, StateStoreSettings.DEFAULT)
        .openReplica(1, new HashRange(0, HashRange.SPACE_SIZE / 2))
        .state();
  }

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "/fuzz/SnapshotChunk.csv", maxCharsPerColumn = -1)
  void acceptsCorpusInput(String description, String hexInput) {
    assertThat(countAcceptances(HexFormat.of().parseHex(hexInput)) > 0)
        .isEqualTo(description.startsWith("valid"));
  }
}
