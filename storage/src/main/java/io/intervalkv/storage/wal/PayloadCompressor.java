package io.intervalkv.storage.wal;

import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.state.CommonBytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes the {@link CompressedPayload}s of one log. Most values replace one that was logged seconds
 * earlier, and differ from it in a few bytes. See journal/log-compression.md. Confined to the loop.
 */
final class PayloadCompressor implements PayloadLayout.FieldVisitor {
  /** A patch of a shorter value would save too little. */
  private static final int MIN_VALUE_BYTES = 48;

  /** With fewer fields and no value, the header would outweigh the gain. */
  private static final int MIN_NUMBER_COUNT = 5;

  /** A batch is padded to whole sectors, which hides the size of a much smaller payload. */
  private static final int MIN_PAYLOAD_SECTOR_DIVISOR = 8;

  private static final int INITIAL_CAPACITY = 64;

  private final LogSettings settings;

  /** Is created for the first value. */
  private @Nullable BaseDictionary dictionary;

  private long segmentNumber;

  // The fields of the current payload.
  private int[] numberOffsets = new int[INITIAL_CAPACITY];
  private int numberCount;
  private int[] keyHashes = new int[INITIAL_CAPACITY];
  private int[] valueOffsets = new int[INITIAL_CAPACITY];
  private int[] valueLengths = new int[INITIAL_CAPACITY];
  private int valueCount;
  private int fieldsEndOffset;

  PayloadCompressor(LogSettings settings) {
    this.settings = settings;
  }

  /** Finds the fields for {@link #writePayload}, and returns whether that call is worthwhile. */
  boolean findFields(byte[] payload, PayloadLayout layout) {
    if (payload.length < settings.sectorBytes() / MIN_PAYLOAD_SECTOR_DIVISOR
        || payload.length > CompressedPayload.MAX_PAYLOAD_BYTES) {
      return false;
    }
    numberCount = 0;
    valueCount = 0;
    fieldsEndOffset = 0;
    layout.visitFields(payload, this);
    return valueCount > 0 || numberCount >= MIN_NUMBER_COUNT;
  }

  @Override
  public void visitNumber(int offset) {
    addField(offset, Long.BYTES);
    if (numberCount == numberOffsets.length) {
      numberOffsets = Arrays.copyOf(numberOffsets, 2 * numberCount);
    }
    numberOffsets[numberCount++] = offset;
  }

  @Override
  public void visitValue(int keyHash, int offset, int length) {
    if (length < MIN_VALUE_BYTES || length > CompressedPayload.MAX_BASE_BYTES) {
      return;
    }
    addField(offset, length);
    if (valueCount == keyHashes.length) {
      keyHashes = Arrays.copyOf(keyHashes, 2 * valueCount);
      valueOffsets = Arrays.copyOf(valueOffsets, 2 * valueCount);
      valueLengths = Arrays.copyOf(valueLengths, 2 * valueCount);
    }
    keyHashes[valueCount] = keyHash;
    valueOffsets[valueCount] = offset;
    valueLengths[valueCount++] = length;
  }

  private void addField(int offset, int length) {
    if (offset < fieldsEndOffset) {
      throw new IllegalArgumentException(
          "the field at offset=%d starts before the previous one ends at offset %d"
              .formatted(offset, fieldsEndOffset));
    }
    fieldsEndOffset = offset + length;
  }

  /**
   * Appends the payload of the preceding {@link #findFields} to {@code batch}.
   *
   * @param segment will hold the batch, at its present end
   */
  void writePayload(BinaryWriter batch, Segment segment, int groupId, byte[] payload) {
    if (valueCount > 0) {
      selectDictionary(segment).prefetchBases(keyHashes, valueCount);
    }
    ByteBuffer numbers = ByteBuffer.wrap(payload);
    long referenceNumber = numberCount == 0 ? 0 : numbers.getLong(numberOffsets[0]);
    CompressedPayload.writeHeader(batch, payload, referenceNumber);
    int runOffset = 0;
    int numberIndex = 0;
    for (int valueIndex = 0; valueIndex <= valueCount; valueIndex++) {
      int valueOffset = valueIndex < valueCount ? valueOffsets[valueIndex] : payload.length;
      for (; numberIndex < numberCount && numberOffsets[numberIndex] < valueOffset; numberIndex++) {
        int offset = numberOffsets[numberIndex];
        if (CompressedPayload.writeNumber(
            batch, payload, runOffset, offset, numbers.getLong(offset), referenceNumber)) {
          runOffset = offset + Long.BYTES;
        }
      }
      if (valueIndex < valueCount) {
        writeValue(batch, segment.getEndAddress(), groupId, payload, runOffset, valueIndex);
        runOffset = valueOffset + valueLengths[valueIndex];
      }
    }
    CompressedPayload.writeLiteral(batch, payload, runOffset, payload.length);
  }

  /** A segment is released as a whole, so no patch may refer to another one. */
  private BaseDictionary selectDictionary(Segment segment) {
    if (dictionary == null) {
      dictionary = new BaseDictionary(settings.maxDictionaryBytes());
    } else if (segment.number != segmentNumber || segment.isDamaged) {
      dictionary.clearBases();
    }
    segmentNumber = segment.number;
    return dictionary;
  }

  /** Writes a patch if it has at most half of the value's bytes, and otherwise a new base. */
  private void writeValue(
      BinaryWriter batch,
      long batchAddress,
      int groupId,
      byte[] payload,
      int runOffset,
      int valueIndex) {
    BaseDictionary bases = Objects.requireNonNull(dictionary);
    int offset = valueOffsets[valueIndex];
    int length = valueLengths[valueIndex];
    int base = bases.findBase(groupId, keyHashes[valueIndex]);
    if (base != BaseDictionary.NO_BASE) {
      byte[] chunk = bases.getChunk(base);
      int baseOffset = bases.getValueOffset(base);
      int baseLength = bases.getLength(base);
      int maxLength = Math.min(length, baseLength);
      int prefixLength = CommonBytes.countPrefix(payload, offset, chunk, baseOffset, maxLength);
      int suffixLength =
          CommonBytes.countSuffix(
              payload, offset + length, chunk, baseOffset + baseLength, maxLength - prefixLength);
      int literalLength = length - prefixLength - suffixLength;
      if (literalLength <= length / 2) {
        CompressedPayload.startPatch(batch, payload, runOffset, offset);
        CompressedPayload.finishPatch(
            batch,
            batchAddress + batch.getSize() - bases.getAddress(base),
            baseLength,
            prefixLength,
            suffixLength,
            payload,
            offset + prefixLength,
            literalLength);
        return;
      }
    }
    CompressedPayload.writeLiteral(batch, payload, runOffset, offset + length);
    long address = batchAddress + batch.getSize() - length;
    bases.addBase(groupId, keyHashes[valueIndex], address, payload, offset, length);
  }
}
