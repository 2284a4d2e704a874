package io.intervalkv.transport.netty;

import io.intervalkv.protocol.codec.Encodable;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.socket.DuplexChannel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The unwritten chunks of one socket, to which all loops append. Thread-safe.
 *
 * <p>Any loop writes a plaintext socket itself, which spares the socket's owner a wake-up. TLS
 * sockets, and bytes that the kernel does not accept at once, go through the owner's pipeline.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The listener handles a failed write.
final class SocketOutput {
  /** With this many queued bytes, a connection with a backlog must wait. */
  private static final int BULK_LIMIT_BYTES = 256 << 10;

  /** With this many, every connection must wait. */
  private static final int DATA_LIMIT_BYTES = 2 * BULK_LIMIT_BYTES;

  /** Only chunks without data, which the other side causes and does not read, can reach this. */
  private static final int MAX_QUEUED_BYTES = 4 * BULK_LIMIT_BYTES;

  /**
   * The unsent bytes that the kernel accepts for a replication socket. A backlog beyond them stays
   * here, where the frames of other loops can pass it.
   */
  private static final long MAX_UNSENT_KERNEL_BYTES = BULK_LIMIT_BYTES;

  /** A buffer up to this capacity is reused, which is cheaper than the allocator. */
  private static final int MAX_SPARE_BYTES = 8 << 10;

  /** What a write waits for, until the limit of the {@link WriteScheduler}. */
  enum Batching {
    NONE,
    /** The last pending reply, or the commit of a round. See {@link ReplyRounds}. */
    UNTIL_COMPLETE,
    /** The loops that are in a round. See {@link RoundWrites}. */
    PER_ROUND,
    /** The {@link WriteBudget} of a node's own requests. */
    WITHIN_BUDGET,
    /** A call of {@link NettyConnection#flush}. */
    UNTIL_FLUSHED,
    /** The frames of a proxy's other sessions. */
    PER_PASS
  }

  /** Writes what the kernel accepts at once, and returns the count of those bytes. */
  private interface DirectWriter {
    int writeBytes(ByteBuffer bytes) throws IOException;
  }

  final Batching batching;

  /**
   * Held during a direct write, and taken before this object's lock, so that other loops can append
   * meanwhile.
   */
  private final Object writeLock = new Object();

  private final NettyEventLoop owner;
  private final List<NettyConnection> blockedConnections = new ArrayList<>();

  /** The offsets in {@link #pending} of the trace bodies that have no write time yet. */
  private final List<Integer> traceOffsets = new ArrayList<>();

  private @Nullable DuplexChannel channel;
  private @Nullable DirectWriter directWriter;
  private @Nullable ByteBuf pending;
  private @Nullable ByteBuf spare;

  /** The bytes in the owner's pipeline. Written under the lock. */
  private volatile int pipelineBytes;

  private volatile boolean hasBlockedConnection;
  private WriteScheduler.@Nullable DelayedWrite delayedWrite;
  private int pendingSourceCount;
  private boolean isPipelineWriteScheduled;
  private boolean isClosed;

  SocketOutput(NettyEventLoop owner, Batching batching) {
    this.owner = owner;
    this.batching = batching;
  }

  /**
   * Allows writes. Called on the owner, which must call {@link #close} before the channel closes.
   */
  synchronized void openChannel(DuplexChannel opened) {
    channel = opened;
    if (batching == Batching.PER_ROUND) {
      opened.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_KERNEL_BYTES);
    }
    StagingBuffer stagingBuffer =
        opened.alloc() instanceof SessionAllocator allocator ? allocator.stagingBuffer : null;
    if (stagingBuffer != null) {
      opened.pipeline().addFirst(new StagedWriteHandler(stagingBuffer));
    }
    if (opened.pipeline().get(TlsHandler.class) != null) {
      return;
    }
    if (opened instanceof UnixChannel unix) {
      // Netty would otherwise close the descriptor at the end of the input, without a prior event.
      opened.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
      FileDescriptor file = unix.fd();
      directWriter = bytes -> file.write(bytes, bytes.position(), bytes.limit());
    } else if (opened instanceof AbstractNioChannel nio) {
      WritableByteChannel socket = (WritableByteChannel) nio.unsafe().ch();
      directWriter =
          stagingBuffer == null ? socket::write : bytes -> stagingBuffer.writeBytes(socket, bytes);
    }
  }

  /**
   * Returns the bytes that were written, but that the kernel has not accepted yet. A replication
   * socket also counts a loop's backlog, which keeps it full and so delays all other loops.
   */
  int getBacklogBytes() {
    return pipelineBytes
        + (batching == Batching.PER_ROUND && hasBlockedConnection ? BULK_LIMIT_BYTES : 0);
  }

  boolean isOverfull() {
    return pipelineBytes > MAX_QUEUED_BYTES;
  }

  /**
   * Appends a chunk with the next {@code length} bytes of {@code queue}, if the socket has
   * capacity.
   *
   * @param hasPriority whether the chunk may pass the backlogs of other connections
   */
  synchronized boolean tryAppendData(
      int connectionId, FrameQueue queue, int length, boolean hasPriority) {
    if (isClosed || getQueuedBytes() >= (hasPriority ? DATA_LIMIT_BYTES : BULK_LIMIT_BYTES)) {
      return false;
    }
    ChunkFormat.writeChunk(
        getPendingBuffer(length),
        ChunkFormat.Type.DATA,
        connectionId,
        queue.getHeadArray(),
        queue.getHeadOffset(),
        length);
    return true;
  }

  /** Returns whether a {@link ChunkBatch} may begin, which would pass no waiting connection. */
  synchronized boolean hasBatchCapacity() {
    return getQueuedBytes() < BULK_LIMIT_BYTES;
  }

  /** Called after a loss of chunks, behind which a stream would be corrupt. */
  synchronized void discardLaterChunks() {
    isClosed = true;
  }

  synchronized void appendEncodedChunks(byte[] chunks, int length) {
    if (!isClosed && length > 0) {
      getPendingBuffer(length).writeBytes(chunks, 0, length);
    }
  }

  /** Calls {@link NettyConnection#resumeOutput} once the socket has capacity. */
  synchronized void addBlockedConnection(NettyConnection connection) {
    blockedConnections.add(connection);
    hasBlockedConnection = true;
    resumeBlockedConnections();
  }

  synchronized void removeBlockedConnection(NettyConnection connection) {
    blockedConnections.remove(connection);
    hasBlockedConnection = !blockedConnections.isEmpty();
  }

  synchronized void appendChunk(ChunkFormat.Type type, int connectionId, Encodable body) {
    if (!isClosed) {
      byte[] bytes = body.encodeToBytes();
      ChunkFormat.writeChunk(
          getPendingBuffer(bytes.length), type, connectionId, bytes, 0, bytes.length);
    }
  }

  /** Appends a {@link TraceChunk}, unless the socket is congested. */
  synchronized void appendTrace(int connectionId, byte[] body) {
    if (!isClosed && getQueuedBytes() < DATA_LIMIT_BYTES + BULK_LIMIT_BYTES) {
      ByteBuf buffer = getPendingBuffer(body.length);
      ChunkFormat.writeChunk(buffer, ChunkFormat.Type.TRACE, connectionId, body, 0, body.length);
      traceOffsets.add(buffer.writerIndex() - body.length);
    }
  }

  private void recordTraceWrites(ByteBuf buffer) {
    while (!traceOffsets.isEmpty()) {
      TraceChunk.recordWrite(buffer, traceOffsets.remove(/* index */ traceOffsets.size() - 1));
    }
  }

  /** Writes {@code frame} in a task of the owner. */
  void writeControlFrame(ByteBuf frame) {
    synchronized (this) {
      if (!isClosed) {
        getPendingBuffer(frame.readableBytes()).writeBytes(frame);
      }
    }
    owner.execute(() -> writePendingBytes(owner));
  }

  /** Adds {@code delta} to the count of loops that owe replies, and returns whether any does. */
  synchronized boolean updatePendingSources(int delta) {
    pendingSourceCount += delta;
    return pendingSourceCount > 0;
  }

  /** Returns null if no byte is pending, or if a loop is already responsible for the deadline. */
  synchronized WriteScheduler.@Nullable DelayedWrite delayWrite(long deadlineNanos) {
    if (pending == null || delayedWrite != null) {
      return null;
    }
    delayedWrite = new WriteScheduler.DelayedWrite(this, deadlineNanos);
    return delayedWrite;
  }

  void writePendingBytes(NettyEventLoop caller) {
    synchronized (writeLock) {
      if (!writeOrScheduleBytes(caller)) {
        return;
      }
    }
    if (owner.isLoopThread()) {
      writeToPipeline();
    } else {
      owner.execute(this::writeToPipeline);
    }
  }

  /** Returns whether the caller must arrange a call of {@link #writeToPipeline}. */
  private boolean writeOrScheduleBytes(NettyEventLoop caller) {
    ByteBuf bytes;
    DirectWriter target;
    synchronized (this) {
      finishDelay();
      bytes = pending;
      target = directWriter;
      if (bytes == null || channel == null || isPipelineWriteScheduled) {
        return false;
      }
      if (target == null || pipelineBytes > 0) {
        isPipelineWriteScheduled = true;
        return true;
      }
      recordTraceWrites(bytes);
      pending = null;
    }
    boolean isWritten = tryWriteDirectly(target, bytes, caller);
    synchronized (this) {
      if (isWritten) {
        recycleBuffer(bytes);
        resumeBlockedConnections();
        return false;
      }
      if (pending != null) {
        recordTraceWrites(pending);
        bytes.writeBytes(pending);
        pending.release();
      }
      pending = bytes;
      isPipelineWriteScheduled = true;
      return true;
    }
  }

  /** Passes the pending bytes to the channel, and discards later ones. Called on the owner. */
  void close() {
    synchronized (writeLock) {
      synchronized (this) {
        isClosed = true;
        directWriter = null;
        if (spare != null) {
          spare.release();
          spare = null;
        }
        if (channel == null && pending != null) {
          pending.release();
          pending = null;
        }
      }
    }
    writeToPipeline();
  }

  private static boolean tryWriteDirectly(
      DirectWriter target, ByteBuf bytes, NettyEventLoop caller) {
    ByteBuffer view = bytes.internalNioBuffer(bytes.readerIndex(), bytes.readableBytes());
    try {
      int writtenBytes = target.writeBytes(view);
      caller.recordSocketWrite(writtenBytes);
      return !bytes.skipBytes(writtenBytes).isReadable();
    } catch (IOException exception) {
      // The pipeline's write fails too, and reports the error on the owner.
      return false;
    }
  }

  private void writeToPipeline() {
    ByteBuf bytes;
    DuplexChannel target;
    synchronized (this) {
      isPipelineWriteScheduled = false;
      bytes = pending;
      target = channel;
      if (bytes == null || target == null) {
        return;
      }
      finishDelay();
      recordTraceWrites(bytes);
      pending = null;
      addPipelineBytes(bytes.readableBytes());
    }
    int byteCount = bytes.readableBytes();
    owner.recordSocketWrite(byteCount);
    target
        .writeAndFlush(bytes)
        .addListener(
            result -> {
              if (result.isSuccess()) {
                addPipelineBytes(-byteCount);
              } else {
                // The socket's handler reports the close.
                target.close();
              }
            });
  }

  private synchronized void addPipelineBytes(int byteCount) {
    pipelineBytes += byteCount;
    resumeBlockedConnections();
  }

  private void finishDelay() {
    if (delayedWrite != null) {
      delayedWrite.isDone = true;
      delayedWrite = null;
    }
  }

  private void resumeBlockedConnections() {
    if (!blockedConnections.isEmpty() && !isClosed && getQueuedBytes() < BULK_LIMIT_BYTES) {
      blockedConnections.forEach(connection -> connection.loop.execute(connection::resumeOutput));
      blockedConnections.clear();
      hasBlockedConnection = false;
    }
  }

  private int getQueuedBytes() {
    return pipelineBytes + (pending == null ? 0 : pending.readableBytes());
  }

  private void recycleBuffer(ByteBuf buffer) {
    if (spare == null && buffer.capacity() <= MAX_SPARE_BYTES) {
      spare = buffer.clear();
    } else {
      buffer.release();
    }
  }

  private ByteBuf getPendingBuffer(int bodyBytes) {
    if (pending == null) {
      pending = spare;
      spare = null;
    }
    if (pending == null) {
      ByteBufAllocator allocator = channel == null ? owner.clientAllocator : channel.alloc();
      pending = allocator.directBuffer(bodyBytes + 2048);
    }
    return pending;
  }
}
