package io.intervalkv.transport.netty;

import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.transport.Acceptor;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.ConnectionRefusedException;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.diagnostics.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Either end of one stream of frames in a {@link MultiplexedSocket}. Confined to its own loop.
 *
 * <p>A side sends only as many bytes as the other one has granted. So a receiver slows down one
 * connection, and keeps reading the socket for the others.
 */
final class NettyConnection
    implements Connection, ChunkQueue.Receiver, IncompleteFrameBudget.Input {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyConnection.class);

  /** With this many unsent reply bytes, a client gets no credit for further requests. */
  private static final long MAX_REPLY_BACKLOG_BYTES = 8 << 20;

  private static final long CREDIT_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  final NettyEventLoop loop;
  final MultiplexedSocket socket;
  private final SocketOutput output;
  private final OutputSource source;
  private final int connectionId;
  private final Handshake handshake;
  private final RequestOrigin origin;
  private final @Nullable Acceptor acceptor;
  private final int receiveWindowBytes;

  /** Only one side may withhold credit for its own backlog, or else neither would ever drain. */
  private final boolean isServingRequests;

  /** Taken from the {@link BufferPool} during a chunk, and while a frame is incomplete. */
  private @Nullable FrameDecoder decoder;

  /** Null while all frames fit into the {@link ChunkBatch} of {@link #source}. */
  private @Nullable FrameQueue queue;

  /** The frames that wait for the socket's format version; null once it is known. */
  private @Nullable List<Encodable> earlyFrames;

  private long earlyFrameBytes;
  private @Nullable ConnectionListener listener;

  private long progressNanos;
  private long progressReportNanos;
  private long sendCreditBytes;
  private int receiveCreditBytes;
  private boolean isClosed;
  private boolean hasPendingReply;
  private boolean isFlushRequested;
  private boolean isOutputBlocked;
  private boolean isOutputResumed;
  private boolean isCreditCheckScheduled;
  private boolean hasIncompleteFrame;
  private boolean hasLargeFrame;
  private boolean isWaitingForMemory;

  /**
   * @param acceptor null on the connecting side
   */
  NettyConnection(
      OutputSource source,
      MultiplexedSocket socket,
      int connectionId,
      Handshake handshake,
      RequestOrigin origin,
      @Nullable Acceptor acceptor) {
    this.loop = source.loop;
    this.source = source;
    this.socket = socket;
    this.output = socket.output;
    this.connectionId = connectionId;
    this.handshake = handshake;
    this.origin = origin;
    this.acceptor = acceptor;
    this.earlyFrames =
        socket.getFormatVersion() == FormatRange.NO_VERSION ? new ArrayList<>() : null;
    this.isServingRequests = acceptor != null && handshake.purpose() == Handshake.Purpose.REQUESTS;
    this.receiveWindowBytes = ChunkFormat.getWindowBytes(handshake.purpose(), acceptor != null);
    this.receiveCreditBytes = receiveWindowBytes;
    this.sendCreditBytes = ChunkFormat.getWindowBytes(handshake.purpose(), acceptor == null);
  }

  void startConnecting(ConnectionListener newListener) {
    if (loop.isClosing()) {
      releaseResources();
      return;
    }
    listener = newListener;
    loop.addConnection(this);
    output.appendChunk(
        ChunkFormat.Type.OPEN, connectionId, writer -> WireFormat.encodeOpening(handshake, writer));
    source.recordChunk(/* isUrgentChunk= */ true);
  }

  @Override
  public void send(Encodable frame) {
    if (isClosed) {
      return;
    }
    if (earlyFrames != null) {
      FormatRange.Encodings encodings = loop.group.formats.encodeInAllVersions(frame);
      earlyFrames.add(encodings);
      earlyFrameBytes += encodings.getSizeBytes();
      return;
    }
    if (queue == null && source.prepareBatch(this)) {
      sendCreditBytes -= source.batch.addFrame(this, connectionId, frame, sendCreditBytes);
      source.recordChunk(/* isUrgentChunk= */ false);
    } else {
      if (queue == null) {
        queue = new FrameQueue(loop.bufferPool);
      }
      queue.addFrame(frame, socket.getFormatVersion());
    }
    if (queue != null || hasPendingReply) {
      requestFlush();
    }
  }

  /** Called once, after the socket's handshake has selected the format version. */
  void sendEarlyFrames() {
    List<Encodable> frames = Objects.requireNonNull(earlyFrames);
    earlyFrames = null;
    earlyFrameBytes = 0;
    frames.forEach(this::send);
  }

  void startQueue(FrameQueue newQueue) {
    queue = newQueue;
  }

  private long getUnflushedBytes() {
    return queue == null ? 0 : queue.getSizeBytes();
  }

  @Override
  public void sendTrace(Trace trace) {
    if (isClosed || earlyFrames != null) {
      return;
    }
    if (queue == null) {
      source.addTrace(this, connectionId, TraceChunk.encodeBody(trace));
    } else {
      queue.addTrace(TraceChunk.encodeBody(trace));
    }
  }

  @Override
  public void flush() {
    source.recordChunk(/* isUrgentChunk= */ true);
  }

  @Override
  public long getQueuedBytes() {
    return isClosed ? 0 : earlyFrameBytes + getUnflushedBytes() + output.getBacklogBytes();
  }

  @Override
  public long getProgressNanos() {
    return progressNanos;
  }

  /** Grants no credit, and is dropped if the other side is not reading. */
  @Override
  public void reportProgress() {
    if (!isClosed && output.hasBatchCapacity()) {
      output.appendChunk(ChunkFormat.Type.CREDIT, connectionId, writer -> writer.writeVarLong(0));
      source.recordChunk(/* isUrgentChunk= */ true);
    }
  }

  @Override
  public RequestOrigin getOrigin() {
    return origin;
  }

  @Override
  public void close() {
    closeWithReason(ChunkFormat.CloseReason.NORMAL.text(), false);
  }

  @Override
  public void closeWithReason(String reason, boolean isRefused) {
    listener = null;
    sendClose(new ChunkFormat.CloseReason(reason, isRefused));
  }

  @Override
  public void handleChunk(ChunkFormat.Type type, byte[] body, int offset, int length) {
    if (isClosed) {
      return;
    }
    try {
      switch (type) {
        case OPEN -> acceptConnection();
        case DATA -> {
          receiveData(body, offset, length);
          updatePendingReply();
          if (hasLargeFrame || receiveWindowBytes - receiveCreditBytes >= receiveWindowBytes / 4) {
            requestFlush();
          }
        }
        case TRACE -> {
          Trace trace = TraceChunk.decodeBody(new BinaryReader(body, offset, length));
          if (listener != null) {
            listener.handleTrace(trace);
          }
        }
        case CREDIT -> {
          int creditBytes = new BinaryReader(body, offset, length).readVarInt();
          sendCreditBytes += creditBytes;
          requestFlush();
          if (creditBytes == 0 && listener != null) {
            progressNanos = loop.getMonotonicNanos();
            listener.handleProgress();
          }
        }
        case CLOSE -> {
          ChunkFormat.CloseReason reason =
              ChunkFormat.CloseReason.decode(new BinaryReader(body, offset, length));
          closeAndNotifyListener(
              notified -> notified.handleClose(reason.text(), reason.isRefused()));
        }
      }
    } catch (MalformedDataException exception) {
      failBothSides(WireFormat.sanitizeReason("malformed frame: " + exception.getMessage()));
    } catch (Throwable error) {
      failWithInternalError(error);
    }
  }

  private void acceptConnection() {
    if (loop.isClosing()) {
      close();
      return;
    }
    loop.addConnection(this);
    try {
      ConnectionListener newListener = Objects.requireNonNull(acceptor).accept(handshake, this);
      listener = isClosed ? null : newListener;
    } catch (ConnectionRefusedException exception) {
      LOGGER.debug("Refused the connection from {}: {}", socket.peerName, exception.getMessage());
      closeWithReason(Sockets.describeError(exception), true);
    }
  }

  private void receiveData(byte[] bytes, int offset, int length) {
    if (length > receiveCreditBytes) {
      throw new MalformedDataException(
          length + " bytes exceed the credit of " + receiveCreditBytes + " bytes");
    }
    receiveCreditBytes -= length;
    int handledBytes = decoder == null ? handleCompleteFrames(bytes, offset, length) : 0;
    if (handledBytes < length && !isClosed) {
      assembleFrames(bytes, offset + handledBytes, length - handledBytes);
    }
  }

  /** Handles frames without a copy, up to the first incomplete one, and returns their size. */
  private int handleCompleteFrames(byte[] bytes, int offset, int length) {
    BinaryReader reader = new BinaryReader(bytes, socket.getFormatVersion());
    int handledBytes = 0;
    while (!isClosed && length - handledBytes >= WireFormat.HEADER_BYTES) {
      reader.selectRange(offset + handledBytes, length - handledBytes);
      int payloadBytes = reader.readInt();
      if (payloadBytes < 0 || payloadBytes > reader.getRemainingBytes()) {
        break;
      }
      reader.selectRange(reader.getPosition(), payloadBytes);
      handledBytes += WireFormat.HEADER_BYTES + payloadBytes;
      if (listener != null) {
        listener.handleFrame(reader);
      }
    }
    return handledBytes;
  }

  private void assembleFrames(byte[] bytes, int offset, int length) {
    long nowNanos = loop.getMonotonicNanos();
    progressNanos = nowNanos;
    if (nowNanos - progressReportNanos >= PROGRESS_INTERVAL_NANOS
        && handshake.purpose() == Handshake.Purpose.REQUESTS) {
      progressReportNanos = nowNanos;
      if (isServingRequests) {
        reportProgress();
      }
      if (listener != null) {
        listener.handleProgress();
      }
    }
    if (decoder == null) {
      decoder = loop.bufferPool.acquireDecoder();
    }
    FrameDecoder input = decoder;
    input.appendBytes(bytes, offset, length);
    while (!isClosed && input.hasHeader()) {
      if (input.isControlFrame()) {
        throw new MalformedDataException("the frame size is negative");
      }
      BinaryReader frame = input.pollFrame(Limits.MAX_FRAME_BYTES);
      if (frame == null) {
        // A backlogged connection gets no credit, so its grant would only block the others.
        if (isServingRequests
            && input.getPayloadBytes() >= FrameDecoder.LARGE_FRAME_BYTES
            && (hasLargeFrame || !isBacklogged())) {
          hasLargeFrame = true;
          loop.largeFrameBudget.addPart(this, input.getPayloadBytes());
        }
        break;
      }
      releaseLargeFrame();
      if (listener != null) {
        frame.setFormatVersion(socket.getFormatVersion());
        listener.handleFrame(frame);
      }
    }
    if (isClosed) {
      return;
    }
    input.discardConsumedBytes();
    if (input.isEmpty()) {
      detachDecoder();
      loop.bufferPool.releaseDecoder(input);
    } else if (isServingRequests) {
      hasIncompleteFrame = true;
      loop.incompleteFrameBudget.addInput(this);
    }
  }

  private void requestFlush() {
    if (!isFlushRequested) {
      isFlushRequested = true;
      loop.writeScheduler.addConnection(this);
    }
  }

  /** Passes frames and credit to the socket's output. */
  void flushFrames() {
    isFlushRequested = false;
    try {
      if (!isClosed) {
        appendQueuedBytes();
        grantCredit();
      }
    } catch (OutOfMemoryError error) {
      // The limit on direct memory does not end the JVM, and Netty would end only this thread.
      failWithInternalError(error);
    }
    updatePendingReply();
  }

  private void appendQueuedBytes() {
    FrameQueue frames = queue;
    if (frames != null) {
      source.flushBatch();
      appendChunks(frames);
    }
    if (getUnflushedBytes() == 0) {
      queue = null;
    }
  }

  private void appendChunks(FrameQueue queue) {
    while (queue.getSizeBytes() > 0 && sendCreditBytes > 0) {
      int length =
          (int)
              Math.min(sendCreditBytes, Math.min(queue.getHeadBytes(), ChunkFormat.MAX_BODY_BYTES));
      queue.pollTraces(length, body -> output.appendTrace(connectionId, body));
      // A resumed connection always gets one chunk, so that no backlog starves another one.
      boolean hasPriority = isOutputResumed || length == queue.getSizeBytes();
      isOutputResumed = false;
      if (!output.tryAppendData(connectionId, queue, length, hasPriority)) {
        output.writePendingBytes(loop);
        if (!output.tryAppendData(connectionId, queue, length, hasPriority)) {
          blockOutput();
          break;
        }
      }
      queue.removeBytes(length);
      sendCreditBytes -= length;
      source.recordChunk(/* isUrgentChunk= */ queue.getSizeBytes() > 0);
    }
    queue.trimTail();
  }

  private void blockOutput() {
    if (!isOutputBlocked) {
      isOutputBlocked = true;
      output.addBlockedConnection(this);
    }
  }

  void resumeOutput() {
    isOutputBlocked = false;
    isOutputResumed = true;
    requestFlush();
  }

  private void grantCredit() {
    int targetBytes =
        hasLargeFrame && decoder != null
            ? Math.max(receiveWindowBytes, decoder.getMissingBytes())
            : receiveWindowBytes;
    int creditBytes = targetBytes - receiveCreditBytes;
    if (creditBytes < receiveWindowBytes / 4 || isWaitingForMemory) {
      return;
    }
    if (isBacklogged()) {
      scheduleCreditCheck();
      return;
    }
    // While the sender has half of its window left, the credit can share the next write.
    boolean isUrgent = creditBytes >= receiveWindowBytes / 2 || hasLargeFrame;
    receiveCreditBytes = targetBytes;
    output.appendChunk(
        ChunkFormat.Type.CREDIT, connectionId, writer -> writer.writeVarLong(creditBytes));
    source.recordChunk(isUrgent);
  }

  private boolean isBacklogged() {
    return (isServingRequests && getUnflushedBytes() > MAX_REPLY_BACKLOG_BYTES)
        || (listener != null && listener.isBacklogged());
  }

  private void scheduleCreditCheck() {
    if (!isCreditCheckScheduled) {
      isCreditCheckScheduled = true;
      loop.schedule(
          CREDIT_CHECK_NANOS,
          () -> {
            isCreditCheckScheduled = false;
            requestFlush();
          });
    }
  }

  void setWaitingForMemory(boolean isWaiting) {
    isWaitingForMemory = isWaiting;
    requestFlush();
  }

  private void updatePendingReply() {
    boolean isPending = !isClosed && listener != null && listener.hasPendingReply();
    if (isPending != hasPendingReply) {
      hasPendingReply = isPending;
      if (isPending) {
        source.addPendingConnection();
      } else {
        source.removePendingConnection();
      }
    }
  }

  private void releaseLargeFrame() {
    if (hasLargeFrame) {
      hasLargeFrame = false;
      loop.largeFrameBudget.removeFrame(this);
    }
  }

  private void detachDecoder() {
    decoder = null;
    if (hasIncompleteFrame) {
      hasIncompleteFrame = false;
      loop.incompleteFrameBudget.removeInput(this);
    }
  }

  @Override
  public int getUngrantedInputBytes() {
    return decoder == null
        ? 0
        : Math.max(0, decoder.getCapacityBytes() - loop.largeFrameBudget.getGrantedBytes(this));
  }

  @Override
  public void trimInput() {
    if (decoder != null) {
      decoder.trimBuffer();
    }
  }

  @Override
  public void failBothSides(String reason) {
    if (!isClosed) {
      MultiplexedSocket.CLOSE_LOG.logWarning(
          "Closing the connection with {}: {}", socket.peerName, reason);
      sendClose(new ChunkFormat.CloseReason(reason, false));
      closeAndNotifyListener(notified -> notified.handleClose(reason, false));
    }
  }

  /** Closes the whole socket, because its output may end inside a chunk. */
  void failWithInternalError(Throwable error) {
    String reason = "internal error: " + error;
    closeAndNotifyListener(notified -> notified.handleClose(reason, false));
    socket.loop.execute(() -> socket.failWithReason(reason));
    loop.reportFatalError(error);
  }

  void closeAndNotifyListener(Consumer<ConnectionListener> notification) {
    releaseResources();
    // A task, because this can happen during a call from the listener's owner.
    loop.execute(
        () -> {
          ConnectionListener notified = listener;
          listener = null;
          if (notified != null && !loop.isClosing()) {
            notification.accept(notified);
          }
        });
  }

  private void sendClose(ChunkFormat.CloseReason reason) {
    if (!isClosed) {
      source.flushBatch();
      appendQueuedBytes();
      output.appendChunk(ChunkFormat.Type.CLOSE, connectionId, reason);
      if (socket instanceof OpenedSocket opened) {
        opened.recordLocalClose(reason.isRefused());
      }
      releaseResources();
      source.recordChunk(/* isUrgentChunk= */ true);
    }
  }

  private void releaseResources() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    releaseLargeFrame();
    detachDecoder();
    updatePendingReply();
    queue = null;
    if (isOutputBlocked) {
      output.removeBlockedConnection(this);
    }
    socket.removeConnection(connectionId);
    loop.removeConnection(this);
  }
}
