package io.intervalkv.protocol;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * The participants that an attempt has only read, and that vote only if the other votes start above
 * {@code validThrough}. It is part of the durable format.
 *
 * @param validThrough their shards have promised that all these reads stay valid through this
 *     version
 * @param participantBits has bit {@code i} set for the participant at index {@code i}
 */
public record DeferredReads(long validThrough, long participantBits) implements Encodable {
  /** A participant at a higher index cannot be deferred. */
  public static final int MAX_PARTICIPANT_COUNT = Long.SIZE;

  public boolean containsParticipant(int index) {
    return index < MAX_PARTICIPANT_COUNT && (participantBits >>> index & 1) != 0;
  }

  public int getParticipantCount() {
    return Long.bitCount(participantBits);
  }

  /** Returns whether all its indexes are below {@code participantCount}. */
  public boolean fitsParticipants(int participantCount) {
    return Long.SIZE - Long.numberOfLeadingZeros(participantBits) <= participantCount;
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(validThrough);
    writer.writeLong(participantBits);
  }

  /** Reads nothing and returns null, unless {@code decisionFunctionVersion} has deferred reads. */
  public static @Nullable DeferredReads decode(BinaryReader reader, int decisionFunctionVersion) {
    return decisionFunctionVersion == DecisionFunction.DEFERRING_VERSION
        ? new DeferredReads(reader.readNonNegativeLong(), reader.readLong())
        : null;
  }

  /** Writes what {@link #decode} reads. */
  public static void encode(
      BinaryWriter writer, int decisionFunctionVersion, @Nullable DeferredReads reads) {
    if ((reads != null) != (decisionFunctionVersion == DecisionFunction.DEFERRING_VERSION)) {
      throw new IllegalArgumentException(
          "decisionFunctionVersion=" + decisionFunctionVersion + " does not match " + reads);
    }
    if (reads != null) {
      reads.encode(writer);
    }
  }
}
