package io.intervalkv.server.shard.replicated;

import io.intervalkv.protocol.FeedChecksums;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.List;

/**
 * Maps times and versions to the sequence numbers of a feed, so that neither the retention nor a
 * new cursor has to search its records. Older checkpoints are sparser, which keeps their count
 * logarithmic in the retention. Immutable.
 *
 * @param checkpoints ascending. The first one precedes the oldest retained record.
 */
public record FeedHistory(List<Checkpoint> checkpoints) implements Encodable {
  /** A record outlives its retention by at most this fraction, and one interval of the leader. */
  private static final int PRECISION_DIVISOR = 8;

  /**
   * The records before {@code sequence} were written by the {@link RetentionClock elapsed time}
   * {@code elapsedMicros}, have that size and {@code checksum}, and have no change above {@code
   * maxVersion}.
   */
  public record Checkpoint(
      long elapsedMicros, long sequence, long recordBytes, int checksum, long maxVersion)
      implements Encodable {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeVarLong(elapsedMicros);
      writer.writeVarLong(sequence);
      if (writer.getFormatVersion() >= FormatRange.VERSION_7) {
        writer.writeVarLong(recordBytes);
      }
      FeedChecksums.writeChecksum(checksum, writer);
      writer.writeVarLong(maxVersion);
    }

    private static Checkpoint decode(BinaryReader reader) {
      return new Checkpoint(
          reader.readVarLong(),
          reader.readVarLong(),
          reader.getFormatVersion() >= FormatRange.VERSION_7 ? reader.readVarLong() : 0,
          FeedChecksums.readChecksum(reader),
          reader.readVarLong());
    }
  }

  /** Returns the last checkpoint before all changes above {@code version}, or else the first. */
  public Checkpoint findStart(long version) {
    return checkpoints.reversed().stream()
        .filter(checkpoint -> checkpoint.maxVersion <= version)
        .findFirst()
        .orElse(checkpoints.getFirst());
  }

  /** Returns the last checkpoint before all records after {@code elapsedMicros}, or the first. */
  public Checkpoint findStartByTime(long elapsedMicros) {
    return checkpoints.reversed().stream()
        .filter(checkpoint -> checkpoint.elapsedMicros <= elapsedMicros)
        .findFirst()
        .orElse(checkpoints.getFirst());
  }

  public long getFirstSequence() {
    return checkpoints.getFirst().sequence;
  }

  /** Adds {@code present}, and drops the records that are at least {@code maxAgeMicros} old. */
  FeedHistory advanceTo(Checkpoint present, long maxAgeMicros) {
    List<Checkpoint> kept = new ArrayList<>(checkpoints);
    if (present.sequence > kept.getLast().sequence) {
      kept.add(present);
    }
    while (kept.size() > 1 && present.elapsedMicros - kept.get(1).elapsedMicros >= maxAgeMicros) {
      kept.removeFirst();
    }
    for (int index = kept.size() - 2; index > 0; index--) {
      long nextMicros = kept.get(index + 1).elapsedMicros;
      if (nextMicros - kept.get(index - 1).elapsedMicros
          <= (present.elapsedMicros - nextMicros) / PRECISION_DIVISOR) {
        kept.remove(index);
      }
    }
    return new FeedHistory(List.copyOf(kept));
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeList(checkpoints);
  }

  static FeedHistory decode(BinaryReader reader) {
    List<Checkpoint> checkpoints = reader.readList(Checkpoint::decode);
    if (checkpoints.isEmpty()) {
      throw new MalformedDataException("a feed has no checkpoint");
    }
    return new FeedHistory(checkpoints);
  }
}
