package io.intervalkv.transport.netty;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.transport.Handshake;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;

/** One connection on a blocking socket, for tests that control each byte and each read. */
final class RawConnection implements AutoCloseable {
  static final String ACCEPTED = "accepted";
  static final int CONNECTION_ID = 1;

  private final Socket socket;
  private final DataInputStream input;
  private long creditBytes = ChunkFormat.getWindowBytes(Handshake.Purpose.REQUESTS, true);
  private long receivedBytes;
  private String closeReason;

  RawConnection(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(socket.getInputStream());
  }

  /** Returns {@link #ACCEPTED} after opening the connection, or the reason of a refusal. */
  String sendHandshake(Handshake handshake) throws IOException {
    socket
        .getOutputStream()
        .write(ByteBufUtil.getBytes(WireFormat.encodeHandshake(handshake, FormatRange.SUPPORTED)));
    readChunk();
    if (closeReason != null) {
      return closeReason;
    }
    sendOpening(CONNECTION_ID, handshake);
    return ACCEPTED;
  }

  void sendOpening(int connectionId, Handshake handshake) throws IOException {
    sendChunk(
        ChunkFormat.Type.OPEN, connectionId, writer -> WireFormat.encodeOpening(handshake, writer));
  }

  void sendChunk(ChunkFormat.Type type, int connectionId, Encodable body) throws IOException {
    byte[] bytes = body.encodeToBytes();
    ByteBuf chunk = Unpooled.buffer();
    ChunkFormat.writeChunk(chunk, type, connectionId, bytes, 0, bytes.length);
    socket.getOutputStream().write(ByteBufUtil.getBytes(chunk));
  }

  /**
   * Sends the header and the first {@code sentBytes} of a frame, and waits for credit if needed.
   */
  void sendFrame(int frameBytes, int sentBytes) throws IOException {
    byte[] bytes =
        ByteBuffer.allocate(WireFormat.HEADER_BYTES + sentBytes).putInt(frameBytes).array();
    for (int position = 0; position < bytes.length; ) {
      while (creditBytes == 0) {
        readChunk();
      }
      int offset = position;
      int length =
          (int) Math.min(creditBytes, Math.min(bytes.length - offset, ChunkFormat.MAX_BODY_BYTES));
      sendChunk(
          ChunkFormat.Type.DATA,
          CONNECTION_ID,
          writer -> writer.writeRawBytes(bytes, offset, length));
      creditBytes -= length;
      position += length;
    }
  }

  /** Reads until {@code totalBytes} of frames, with their headers, have arrived since the start. */
  void awaitBytes(int totalBytes) throws IOException {
    sendChunk(ChunkFormat.Type.CREDIT, CONNECTION_ID, writer -> writer.writeVarLong(totalBytes));
    while (receivedBytes < totalBytes) {
      readChunk();
    }
  }

  String awaitCloseReason() throws IOException {
    while (closeReason == null) {
      readChunk();
    }
    return closeReason;
  }

  void setReadTimeout(int timeoutMillis) throws IOException {
    socket.setSoTimeout(timeoutMillis);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private void readChunk() throws IOException {
    int header = input.readInt();
    BinaryReader chunk = new BinaryReader(input.readNBytes(header & ~WireFormat.CONTROL_FLAG));
    if (header < 0) {
      if (chunk.readEnum(WireFormat.ControlType.values()) != WireFormat.ControlType.ACCEPTED) {
        closeReason = chunk.readString();
      }
      return;
    }
    ChunkFormat.Type type = ChunkFormat.readType(chunk);
    chunk.skipBytes(Integer.BYTES);
    switch (type) {
      case DATA -> receivedBytes += chunk.getRemainingBytes();
      case CREDIT -> creditBytes += chunk.readVarInt();
      case CLOSE -> closeReason = chunk.readString();
      case OPEN, TRACE -> throw new IOException("the accepting side sent " + type);
    }
  }
}
