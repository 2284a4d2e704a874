package io.intervalkv.protocol.cluster;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The format that a cluster writes, and the progress of its change to the next one.
 *
 * <p>A <i>finalization</i> has two phases. First each member marks its data directory, so that the
 * previous release refuses it, and confirms that. The next version becomes active once all have.
 * Until then the finalization can be cancelled, which removes the marks.
 *
 * @param activeVersion never decreases. No member writes a later format to a disk.
 * @param finalizationEpoch the epoch that started the running finalization, or 0 if none runs
 * @param confirmedNodeIds the members that have marked their directories for it, in ascending order
 */
public record FormatState(int activeVersion, long finalizationEpoch, List<Integer> confirmedNodeIds)
    implements Encodable {
  public FormatState {
    confirmedNodeIds = List.copyOf(confirmedNodeIds);
  }

  public FormatState(int activeVersion) {
    this(activeVersion, 0, List.of());
  }

  public boolean isFinalizing() {
    return finalizationEpoch > 0;
  }

  /** Returns null if {@code version} is active, and otherwise why {@code feature} is refused. */
  public @Nullable String checkFeature(String feature, int version) {
    return activeVersion >= version
        ? null
        : "%s needs format version %d, but the cluster has %d: upgrade all nodes, and run `upgrade finalize`"
            .formatted(feature, version, activeVersion);
  }

  public int getNextVersion() {
    return activeVersion + 1;
  }

  /** Returns whether a node with {@code formats} marks its directory with the next version. */
  public boolean isMarkRequired(FormatRange formats) {
    return isFinalizing() && formats.containsVersion(getNextVersion());
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(activeVersion);
    writer.writeVarLong(finalizationEpoch);
    writer.writeIntList(confirmedNodeIds);
  }

  static FormatState decode(BinaryReader reader) {
    return new FormatState(
        reader.readVarInt(), reader.readVarLong(), reader.readList(BinaryReader::readVarInt));
  }
}
