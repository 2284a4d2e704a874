package io.intervalkv.transport.netty;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.transport.diagnostics.Trace;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/**
 * The body of a {@link ChunkFormat.Type#TRACE} chunk: two times, and a {@link Trace}. A frame is
 * encoded before its socket write and decoded after its read, so the threads that do those store
 * the times in the encoded chunk.
 */
final class TraceChunk {
  private static final int READ_TIME_OFFSET = Long.BYTES;

  private TraceChunk() {}

  static byte[] encodeBody(Trace trace) {
    BinaryWriter writer = new BinaryWriter(256);
    writer.writeLong(System.nanoTime());
    writer.writeLong(0);
    trace.encode(writer);
    return writer.toByteArray();
  }

  /** Replaces the time of the encoding with the time that has passed since. */
  static void recordWrite(ByteBuf output, int bodyOffset) {
    output.setLong(bodyOffset, System.nanoTime() - output.getLong(bodyOffset));
  }

  static void recordRead(byte[] input, int bodyOffset, int length) {
    new BinaryReader(input, bodyOffset, length).skipBytes(READ_TIME_OFFSET + Long.BYTES);
    ByteBuffer.wrap(input).putLong(bodyOffset + READ_TIME_OFFSET, System.nanoTime());
  }

  static Trace decodeBody(BinaryReader body) {
    long writeDelayNanos = body.readLong();
    long readNanos = body.readLong();
    Trace trace = Trace.decode(body);
    trace.recordTransfer(writeDelayNanos, System.nanoTime() - readNanos);
    return trace;
  }
}
