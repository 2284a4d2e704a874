package io.intervalkv.bench.documents;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;

/**
 * Self-checking values: a CRC-32C of the remaining bytes, the document index, the {@link Revision},
 * and pseudorandom bytes.
 *
 * @param fixedBytes the size of every document, or {@link #PARETO_SIZES}
 */
record DocumentFormat(int fixedBytes) {
  /** A bounded Pareto distribution with exponent 0.5. Its mean is sqrt(min * max), or 32 KiB. */
  static final int PARETO_SIZES = 0;

  static final int HEADER_BYTES = 3 * Integer.BYTES + Long.BYTES;
  static final int MIN_PARETO_BYTES = 1 << 10;
  static final int MAX_PARETO_BYTES = 1 << 20;

  /** Depends on the index only, so that updates do not change the size of the live data. */
  int computeSize(int documentIndex) {
    if (fixedBytes != PARETO_SIZES) {
      return fixedBytes;
    }
    double quantile = new SplittableRandom(documentIndex).nextDouble();
    double inverseRoot =
        (1 - quantile) / Math.sqrt(MIN_PARETO_BYTES) + quantile / Math.sqrt(MAX_PARETO_BYTES);
    return (int) Math.round(1 / (inverseRoot * inverseRoot));
  }

  byte[] encodeDocument(int documentIndex, Revision revision) {
    ByteBuffer buffer = ByteBuffer.allocate(computeSize(documentIndex));
    buffer.putInt(0).putInt(documentIndex).putInt(revision.number()).putLong(revision.writerId());
    SplittableRandom random = new SplittableRandom(revision.writerId() + documentIndex).split();
    while (buffer.remaining() >= Long.BYTES) {
      buffer.putLong(random.nextLong());
    }
    return buffer.putInt(0, computeChecksum(buffer.array())).array();
  }

  /** Returns empty unless {@code value} is an intact document with that index. */
  Optional<Revision> decodeRevision(int documentIndex, byte[] value) {
    ByteBuffer buffer = ByteBuffer.wrap(value);
    return value.length == computeSize(documentIndex)
            && buffer.getInt() == computeChecksum(value)
            && buffer.getInt() == documentIndex
        ? Optional.of(new Revision(buffer.getInt(), buffer.getLong()))
        : Optional.empty();
  }

  private static int computeChecksum(byte[] value) {
    CRC32C checksum = new CRC32C();
    checksum.update(value, Integer.BYTES, value.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
