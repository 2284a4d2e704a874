package io.intervalkv.transport.netty;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream into frames. Memory grows with the received bytes, not with a header. */
@SuppressWarnings("ByteBufferBackingArray") // All buffers come from ByteBuffer.allocate.
final class FrameDecoder {
  /** The size from which a frame needs a grant of the {@link LargeFrameBudget}. */
  static final int LARGE_FRAME_BYTES = 256 * 1024;

  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private BinaryReader reader = new BinaryReader(buffer.array());
  private int start;
  private int end;

  void appendBytes(ByteBuf input) {
    int inputBytes = input.readableBytes();
    ensureRemaining(inputBytes);
    input.readBytes(buffer.array(), end, inputBytes);
    end += inputBytes;
  }

  void appendBytes(byte[] input, int offset, int length) {
    ensureRemaining(length);
    System.arraycopy(input, offset, buffer.array(), end, length);
    end += length;
  }

  private void ensureRemaining(int inputBytes) {
    if (buffer.capacity() - end < inputBytes) {
      int requiredBytes = end - start + inputBytes;
      ByteBuffer target =
          requiredBytes <= buffer.capacity()
              ? buffer
              : ByteBuffer.allocate(computeCapacity(requiredBytes));
      moveBytes(target);
    }
  }

  /** Doubles, but not far beyond the end of a large frame. */
  private int computeCapacity(int requiredBytes) {
    long usefulBytes =
        (hasHeader() ? Math.max(requiredBytes, getPayloadBytes()) : requiredBytes)
            + (long) LARGE_FRAME_BYTES;
    return (int) Math.min(2L * requiredBytes, usefulBytes);
  }

  /** Returns the size of the next frame, whose header has arrived. */
  int getPayloadBytes() {
    return buffer.getInt(start) & ~WireFormat.CONTROL_FLAG;
  }

  /** Returns the bytes of the next frame that have not arrived, given that its header has. */
  int getMissingBytes() {
    return WireFormat.HEADER_BYTES + getPayloadBytes() - (end - start);
  }

  /** Returns the array to which the positions of a frame's reader refer. */
  byte[] getArray() {
    return buffer.array();
  }

  boolean hasHeader() {
    return end - start >= WireFormat.HEADER_BYTES;
  }

  /** Returns whether the next frame, whose header has arrived, is a control frame. */
  boolean isControlFrame() {
    return (buffer.getInt(start) & WireFormat.CONTROL_FLAG) != 0;
  }

  /**
   * Consumes the next frame, whose header has arrived. Returns null if it is incomplete, or else a
   * reader that the next call reuses.
   */
  @Nullable BinaryReader pollFrame(int maxBytes) {
    int payloadBytes = getPayloadBytes();
    if (payloadBytes > maxBytes) {
      throw new MalformedDataException(
          "frame size in bytes is " + payloadBytes + ", but the limit is " + maxBytes);
    }
    int payloadStart = start + WireFormat.HEADER_BYTES;
    if (end - payloadStart < payloadBytes) {
      return null;
    }
    start = payloadStart + payloadBytes;
    reader.selectRange(payloadStart, payloadBytes);
    return reader;
  }

  /** Reuses the memory of consumed frames, which invalidates their readers. */
  void discardConsumedBytes() {
    if (start == end) {
      start = 0;
      end = 0;
    }
  }

  int getCapacityBytes() {
    return buffer.capacity();
  }

  boolean isEmpty() {
    return start == end;
  }

  /** Reduces the capacity to the unconsumed bytes. */
  void trimBuffer() {
    if (buffer.capacity() > end - start) {
      moveBytes(ByteBuffer.allocate(end - start));
    }
  }

  private void moveBytes(ByteBuffer target) {
    System.arraycopy(buffer.array(), start, target.array(), 0, end - start);
    buffer = target;
    reader = new BinaryReader(target.array());
    end -= start;
    start = 0;
  }
}
