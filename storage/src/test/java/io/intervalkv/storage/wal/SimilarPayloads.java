package io.intervalkv.storage.wal;

import io.intervalkv.raft.LogEntry;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/**
 * Creates payloads of records that each have a time, a key, and a value that resembles its last.
 */
final class SimilarPayloads {
  static final int VALUE_BYTES = 96;
  static final int RECORD_BYTES = Long.BYTES + 1 + VALUE_BYTES;

  private static final int KEY_COUNT = 3;
  private static final long START_MICROS = 1_900_000_000_000_000L;

  private SimilarPayloads() {}

  /** Groups with the same {@code hashSeed} replace each other's bases in the dictionary. */
  static PayloadLayout createLayout(int hashSeed) {
    return (payload, visitor) -> {
      for (int offset = 0; offset + RECORD_BYTES <= payload.length; offset += RECORD_BYTES) {
        int keyHash = hashSeed * KEY_COUNT + payload[offset + Long.BYTES];
        visitor.visitNumber(offset);
        visitor.visitValue(keyHash, offset + Long.BYTES + 1, VALUE_BYTES);
      }
    };
  }

  /** The entries of all groups have the same keys and values. */
  static LogEntry createEntry(long index, long term, int payloadBytes) {
    SplittableRandom random = new SplittableRandom(index * 1_000_003 + term);
    ByteBuffer payload = ByteBuffer.allocate(payloadBytes);
    for (long count = index; payload.remaining() >= RECORD_BYTES; count++) {
      byte key = (byte) (count % KEY_COUNT);
      byte[] value = new byte[VALUE_BYTES];
      new SplittableRandom(key).nextBytes(value);
      ByteBuffer.wrap(value).putInt(20, random.nextInt());
      payload.putLong(START_MICROS + random.nextInt(5000)).put(key).put(value);
    }
    return new LogEntry(index, term, LogEntry.Type.COMMAND, payload.array());
  }
}
