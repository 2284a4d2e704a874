package io.intervalkv.bench.machine;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * The connection between the coordinator and one other machine. Both ends send heartbeats, so that
 * a phase may take any time, and a lost machine is still detected.
 */
final class MachineLink {
  private enum FrameType {
    DATA,
    HEARTBEAT,
    CLOCK_REQUEST,
    CLOCK_REPLY,
    /** The sender has failed. The payload is the reason. */
    ERROR,
    /** The sender has completed its part, and sends nothing more. */
    END
  }

  private static final long HEARTBEAT_INTERVAL_MILLIS = 500;
  private static final int CLOCK_SAMPLE_COUNT = 16;
  private static final byte[] EMPTY = {};

  /** Ends the wait of a receiver after the last frame. Compared by identity. */
  private static final byte[] END_OF_INPUT = {};

  private final Socket socket;
  private final String peerName;
  private final CompletableFuture<String> failure;
  private final DataOutputStream output;
  private final BlockingQueue<byte[]> messages = new LinkedBlockingQueue<>();
  private final BlockingQueue<byte[]> clockReplies = new LinkedBlockingQueue<>();
  private final CountDownLatch inputEnd = new CountDownLatch(1);
  private boolean hasSentLastFrame;

  /**
   * @param failure receives the reason for which the run cannot continue
   */
  MachineLink(
      Socket socket, String peerName, Duration heartbeatTimeout, CompletableFuture<String> failure)
      throws IOException {
    this.socket = socket;
    this.peerName = peerName;
    this.failure = failure;
    socket.setTcpNoDelay(true);
    socket.setSoTimeout((int) heartbeatTimeout.toMillis());
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    Thread.ofPlatform()
        .daemon()
        .name("machine-reader")
        .start(() -> readFrames(input, heartbeatTimeout));
    Thread.ofPlatform().daemon().name("machine-heartbeat").start(this::sendHeartbeats);
  }

  /** Does not report a lost connection, which the reader detects. */
  void sendMessage(byte[] message) {
    sendFrame(FrameType.DATA, message);
  }

  byte[] receiveMessage() throws IOException, InterruptedException {
    return takePayload(messages);
  }

  /** Returns the sample with the shortest round trip. */
  ClockOffset measureClockOffset() throws IOException, InterruptedException {
    ClockOffset bestOffset = new ClockOffset(0, Long.MAX_VALUE);
    for (int index = 0; index < CLOCK_SAMPLE_COUNT; index++) {
      long startNanos = System.nanoTime();
      sendFrame(FrameType.CLOCK_REQUEST, EMPTY);
      long peerNanos = ByteBuffer.wrap(takePayload(clockReplies)).getLong();
      long halfNanos = Math.ceilDiv(System.nanoTime() - startNanos, 2);
      if (halfNanos < bestOffset.maxErrorNanos()) {
        bestOffset = new ClockOffset(peerNanos - (startNanos + halfNanos), halfNanos);
      }
    }
    return bestOffset;
  }

  void sendEnd() {
    sendFrame(FrameType.END, EMPTY);
  }

  void sendError(String reason) {
    sendFrame(FrameType.ERROR, reason.getBytes(StandardCharsets.UTF_8));
  }

  /** Waits for the peer's last frame, or for its loss. An earlier close could discard frames. */
  void waitForEnd(long timeoutNanos) throws InterruptedException {
    var _ = inputEnd.await(timeoutNanos, TimeUnit.NANOSECONDS);
  }

  void close() {
    try {
      socket.close();
    } catch (IOException ignored) {
      // Nothing depends on the socket any more.
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private byte[] takePayload(BlockingQueue<byte[]> queue) throws IOException, InterruptedException {
    byte[] payload = queue.take();
    if (payload == END_OF_INPUT) {
      throw new IOException(failure.getNow(peerName + " has left the run early"));
    }
    return payload;
  }

  /** Returns whether further frames may follow. */
  private synchronized boolean sendFrame(FrameType type, byte[] payload) {
    if (hasSentLastFrame) {
      return false;
    }
    hasSentLastFrame = type == FrameType.END || type == FrameType.ERROR;
    try {
      output.writeUTF(type.name());
      output.writeInt(payload.length);
      output.write(payload);
      output.flush();
    } catch (IOException exception) {
      // The reader reports the loss, or the peer's own reason, which is more specific.
      hasSentLastFrame = true;
    }
    return !hasSentLastFrame;
  }

  private void sendHeartbeats() {
    try {
      while (sendFrame(FrameType.HEARTBEAT, EMPTY)) {
        Thread.sleep(HEARTBEAT_INTERVAL_MILLIS);
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  private void readFrames(DataInputStream input, Duration heartbeatTimeout) {
    try {
      while (readFrame(input)) {}
    } catch (SocketTimeoutException exception) {
      reportLoss("it sent nothing for " + heartbeatTimeout.toMillis() + " ms");
    } catch (EOFException exception) {
      reportLoss("it closed the connection");
    } catch (IOException | IllegalArgumentException exception) {
      reportLoss(exception.toString());
    } finally {
      messages.add(END_OF_INPUT);
      clockReplies.add(END_OF_INPUT);
      inputEnd.countDown();
    }
  }

  /** Returns whether further frames may follow. */
  private boolean readFrame(DataInputStream input) throws IOException {
    FrameType type = FrameType.valueOf(input.readUTF());
    int length = input.readInt();
    // Allocates as the bytes arrive, and not what the header claims.
    byte[] payload = input.readNBytes(length);
    if (payload.length < length) {
      throw new EOFException();
    }
    switch (type) {
      case DATA -> messages.add(payload);
      case CLOCK_REPLY -> clockReplies.add(payload);
      case CLOCK_REQUEST ->
          sendFrame(
              FrameType.CLOCK_REPLY,
              ByteBuffer.allocate(Long.BYTES).putLong(System.nanoTime()).array());
      case ERROR ->
          failure.complete(peerName + " failed: " + new String(payload, StandardCharsets.UTF_8));
      case HEARTBEAT, END -> {}
    }
    return type != FrameType.END && type != FrameType.ERROR;
  }

  private void reportLoss(String reason) {
    failure.complete(peerName + " was lost: " + reason);
    // Ends a write that the peer no longer reads.
    close();
  }
}
