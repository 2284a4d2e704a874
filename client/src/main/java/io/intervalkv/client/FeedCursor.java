package io.intervalkv.client;

import io.intervalkv.protocol.CrcSuffix;
import io.intervalkv.protocol.FeedChecksums;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A position in a change feed, for all keys or for some hash ranges. It is immutable, and stays
 * valid in any process for as long as the feed retains its next change.
 *
 * @param namespace a name, or {@link ChangeFeeds#ALL_NAMESPACES}
 * @param startVersion the cursor returns only the changes above this version
 * @param positions one per shard, in the order in which they are read next
 */
public record FeedCursor(
    long clusterId, String namespace, long startVersion, List<Position> positions) {
  /** The positions have the encoding of the cluster's format 6, which has no checksums. */
  private static final int UNCHAINED_FORMAT_VERSION = 1;

  private static final int FORMAT_VERSION = 2;

  /**
   * The progress in the records of the shard that owns {@code hashRange}.
   *
   * @param checksum identifies the records before {@code sequence}
   * @param watermark the records from {@code sequence} on have no change at or below this version
   */
  public record Position(
      HashRange hashRange, long feedId, long sequence, int checksum, long watermark)
      implements Encodable {
    @Override
    public void encode(BinaryWriter writer) {
      hashRange.encode(writer);
      writer.writeVarLong(feedId);
      writer.writeVarLong(sequence);
      FeedChecksums.writeChecksum(checksum, writer);
      writer.writeVarLong(watermark);
    }

    private static Position decode(BinaryReader reader) {
      return new Position(
          HashRange.decode(reader),
          reader.readVarLong(),
          reader.readVarLong(),
          FeedChecksums.readChecksum(reader),
          reader.readVarLong());
    }
  }

  public FeedCursor {
    if (positions.isEmpty()) {
      throw new IllegalArgumentException("the cursor has no position");
    }
    positions = List.copyOf(positions);
  }

  /**
   * Returns a version through which the pages before this cursor had every change of its keys. It
   * never decreases. For a divided feed, transactions are whole through the minimum of all parts.
   */
  public long getWatermark() {
    return Math.max(
        startVersion, positions.stream().mapToLong(Position::watermark).min().orElseThrow());
  }

  /**
   * Divides the keys among {@code partCount} cursors. Each key has the same part for every cursor
   * of the whole feed, so each process can divide its own.
   *
   * @throws IllegalArgumentException if the cursor covers fewer than {@code partCount} shards
   */
  public List<FeedCursor> divide(int partCount) {
    int count = positions.size();
    if (partCount < 1 || partCount > count) {
      throw new IllegalArgumentException(
          "partCount=" + partCount + " is outside 1 to the cursor's " + count + " shards");
    }
    List<Position> sorted =
        positions.stream()
            .sorted(Comparator.comparingLong(position -> position.hashRange.start()))
            .toList();
    return IntStream.range(0, partCount)
        .mapToObj(
            part ->
                withPositions(
                    sorted.subList(part * count / partCount, (part + 1) * count / partCount)))
        .toList();
  }

  public FeedCursor withPositions(List<Position> newPositions) {
    return new FeedCursor(clusterId, namespace, startVersion, newPositions);
  }

  /** Parses the result of {@link #toString}. */
  public static FeedCursor parse(String text) {
    try {
      byte[] bytes = Base64.getUrlDecoder().decode(text);
      BinaryReader reader = new BinaryReader(bytes);
      int formatVersion = reader.readByte();
      if (formatVersion != FORMAT_VERSION && formatVersion != UNCHAINED_FORMAT_VERSION) {
        throw new MalformedDataException("unknown format version " + formatVersion);
      }
      reader.setFormatVersion(getClusterFormat(formatVersion));
      FeedCursor cursor =
          new FeedCursor(
              reader.readLong(),
              reader.readString(),
              reader.readLong(),
              reader.readList(Position::decode));
      // A damaged sequence number would skip changes.
      if (CrcSuffix.computeChecksum(reader.copyBytesSince(0)) != reader.readInt()) {
        throw new MalformedDataException("its checksum does not match");
      }
      reader.requireEnd();
      return cursor;
    } catch (IllegalArgumentException | MalformedDataException exception) {
      throw new IllegalArgumentException(
          "the text is not a feed cursor: " + exception.getMessage(), exception);
    }
  }

  private static int getClusterFormat(int cursorFormatVersion) {
    return cursorFormatVersion == UNCHAINED_FORMAT_VERSION
        ? FormatRange.VERSION_7 - 1
        : FormatRange.VERSION_7;
  }

  /** Returns URL-safe Base64, with about 40 characters per shard. */
  @Override
  public String toString() {
    BinaryWriter writer = new BinaryWriter();
    // Until an upgrade is finalized, a consumer can return to the previous release.
    int formatVersion =
        positions.stream().allMatch(position -> position.checksum == FeedChecksums.NO_CHECKSUM)
            ? UNCHAINED_FORMAT_VERSION
            : FORMAT_VERSION;
    writer.setFormatVersion(getClusterFormat(formatVersion));
    writer.writeByte(formatVersion);
    writer.writeLong(clusterId);
    writer.writeString(namespace);
    writer.writeLong(startVersion);
    writer.writeList(positions);
    writer.writeInt(CrcSuffix.computeChecksum(writer.toByteArray()));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
  }
}
