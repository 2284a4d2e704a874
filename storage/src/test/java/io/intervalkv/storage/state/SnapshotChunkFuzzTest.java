package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.memory.MemoryEngine;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Installs the input as a snapshot. A chunk that is accepted must load, and be deletable. */
public class SnapshotChunkFuzzTest {
  public static void fuzzerTestOneInput(byte[] input) {
    SeededRuntime runtime = new SeededRuntime(new SplittableRandom(1));
    MemoryEngine engine = new MemoryEngine();
    StateExecutors executors = new StateExecutors(runtime, runtime, runtime);
    ReplicaState state =
        StateStore.openStore(runtime, engine, executors, StateStoreSettings.DEFAULT)
            .openReplica(1, new HashRange(0, HashRange.SPACE_SIZE / 2))
            .state();
    state.beginInstall();
    try {
      state.writeSnapshotChunk(input, () -> {});
    } catch (MalformedDataException _) {
      return;
    }
    runtime.<ShardState.MemoryImage>awaitResult(
        callback -> state.finishInstall(ShardModel.getPosition(1), callback));
    runtime.awaitCompletion(state::delete);
    try (EngineCursor cursor = engine.openCursor(KeySpace.ROWS)) {
      assertThat(cursor.seek(new byte[0], RowFormat.END_KEY)).as("a row remains").isFalse();
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "/fuzz/SnapshotChunk.csv", maxCharsPerColumn = -1)
  void acceptsCorpusInput(String description, String hexInput) {
    fuzzerTestOneInput(HexFormat.of().parseHex(hexInput));
  }
}
