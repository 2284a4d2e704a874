package io.intervalkv.storage.wal;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The groups that have records in a run of consecutive batches, each with the last of its batches.
 * It is stored outside that run, so that recovery knows which groups lose nothing if the end of the
 * run is destroyed. A run starts after a batch that concerns all groups.
 */
final class BatchSummary {
  /** The most groups in a summary of format 6. */
  private static final int MAX_SINGLE_BATCH_GROUP_COUNT = 96;

  /** Stands for a batch that may concern any group. */
  static final BatchSummary UNKNOWN = new BatchSummary(0, new int[0], new int[0]);

  private final int batchCount;
  private final int[] groupIds;

  /** For each of {@link #groupIds}, the count of the batches that follow its last one. */
  private final int[] ages;

  private BatchSummary(int batchCount, int[] groupIds, int[] ages) {
    this.batchCount = batchCount;
    this.groupIds = groupIds;
    this.ages = ages;
  }

  static BatchSummary decode(BinaryReader reader) {
    // Format 6 has only this list, for a run of one batch.
    int[] lastGroupIds = readNumbers(reader, reader.readVarInt());
    if (lastGroupIds.length > 0) {
      return new BatchSummary(1, lastGroupIds, new int[lastGroupIds.length]);
    }
    int batchCount = reader.readVarInt();
    int groupCount = reader.readVarInt();
    return new BatchSummary(
        batchCount, readNumbers(reader, groupCount), readNumbers(reader, groupCount));
  }

  private static int[] readNumbers(BinaryReader reader, int groupCount) {
    if (groupCount > reader.getRemainingBytes()) {
      throw new MalformedDataException(
          "groupCount=%d of a batch summary exceeds the remaining %d bytes"
              .formatted(groupCount, reader.getRemainingBytes()));
    }
    int[] numbers = new int[groupCount];
    Arrays.setAll(numbers, _ -> reader.readVarInt());
    return numbers;
  }

  void encode(BinaryWriter writer) {
    boolean isRun = batchCount != 1 || groupIds.length == 0;
    if (isRun) {
      writer.writeVarLong(0);
      writer.writeVarLong(batchCount);
    }
    writer.writeVarLong(groupIds.length);
    for (int groupId : groupIds) {
      writer.writeVarLong(groupId);
    }
    for (int index = 0; isRun && index < ages.length; index++) {
      writer.writeVarLong(ages[index]);
    }
  }

  /** Returns whether the run has at least {@code lastBatchCount} batches, which is positive. */
  boolean coversBatches(long lastBatchCount) {
    return lastBatchCount > 0 && lastBatchCount <= batchCount;
  }

  /** Returns the groups that have a record in the last {@code lastBatchCount} batches. */
  IntStream listGroups(long lastBatchCount) {
    return IntStream.range(0, groupIds.length)
        .filter(index -> ages[index] < lastBatchCount)
        .map(index -> groupIds[index]);
  }

  /** Collects the summary of the run that ends with the pending batch. */
  static final class Builder {
    private int[] groupIds = new int[0];
    private int[] ages = new int[0];
    private int batchCount;
    private boolean isUnknown;

    void addGroup(int groupId) {
      for (int index = 0; index < groupIds.length; index++) {
        if (groupIds[index] == groupId) {
          ages[index] = 0;
          return;
        }
      }
      groupIds = Arrays.copyOf(groupIds, groupIds.length + 1);
      groupIds[groupIds.length - 1] = groupId;
      ages = Arrays.copyOf(ages, groupIds.length);
    }

    void addAllGroups() {
      isUnknown = true;
    }

    /** Is like {@link #finishBatch}, but ends the run, as format 6 requires. */
    BatchSummary finishSingleBatch() {
      isUnknown |= groupIds.length == 0 || groupIds.length > MAX_SINGLE_BATCH_GROUP_COUNT;
      BatchSummary summary = finishBatch();
      startRun();
      return summary;
    }

    private void startRun() {
      isUnknown = false;
      batchCount = 0;
      groupIds = new int[0];
      ages = new int[0];
    }

    /** Returns the summary, and starts that of the next batch. */
    BatchSummary finishBatch() {
      if (isUnknown) {
        startRun();
        return UNKNOWN;
      }
      BatchSummary summary = new BatchSummary(++batchCount, groupIds, ages.clone());
      for (int index = 0; index < ages.length; index++) {
        ages[index]++;
      }
      return summary;
    }
  }
}
