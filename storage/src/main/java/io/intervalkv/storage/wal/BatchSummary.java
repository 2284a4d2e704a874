package io.intervalkv.storage.wal;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The groups that have records in one batch. It is stored outside that batch, so that recovery
 * knows which groups lose nothing if the batch is destroyed.
 */
final class BatchSummary {
  /** Keeps the end record within a sector of 512 bytes. */
  static final int MAX_GROUP_COUNT = 96;

  /** A count and the ids, as varints. */
  static final int MAX_ENCODED_BYTES = 1 + 5 * MAX_GROUP_COUNT;

  /** Stands for a batch that may concern any group. */
  static final BatchSummary UNKNOWN = new BatchSummary(new int[0]);

  private final int[] groupIds;

  private BatchSummary(int[] groupIds) {
    this.groupIds = groupIds;
  }

  static BatchSummary decode(BinaryReader reader) {
    int groupCount = reader.readVarInt();
    if (groupCount > MAX_GROUP_COUNT) {
      throw new MalformedDataException(
          "groupCount=" + groupCount + " of a batch summary exceeds " + MAX_GROUP_COUNT);
    }
    int[] groupIds = new int[groupCount];
    Arrays.setAll(groupIds, _ -> reader.readVarInt());
    return new BatchSummary(groupIds);
  }

  void encode(BinaryWriter writer) {
    writer.writeVarLong(groupIds.length);
    for (int groupId : groupIds) {
      writer.writeVarLong(groupId);
    }
  }

  boolean isKnown() {
    return groupIds.length > 0;
  }

  boolean containsGroup(int groupId) {
    return IntStream.of(groupIds).anyMatch(id -> id == groupId);
  }

  /** Collects the summary of the pending batch. */
  static final class Builder {
    private final int[] groupIds = new int[MAX_GROUP_COUNT];
    private int groupCount;
    private boolean isUnknown;

    void addGroup(int groupId) {
      for (int index = groupCount - 1; index >= 0; index--) {
        if (groupIds[index] == groupId) {
          return;
        }
      }
      if (groupCount == MAX_GROUP_COUNT) {
        isUnknown = true;
      } else {
        groupIds[groupCount++] = groupId;
      }
    }

    void addAllGroups() {
      isUnknown = true;
    }

    /** Returns the summary, and starts that of the next batch. */
    BatchSummary finishBatch() {
      BatchSummary summary =
          isUnknown ? UNKNOWN : new BatchSummary(Arrays.copyOf(groupIds, groupCount));
      groupCount = 0;
      isUnknown = false;
      return summary;
    }
  }
}
