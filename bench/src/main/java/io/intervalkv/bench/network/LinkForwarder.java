package io.intervalkv.bench.network;

import io.intervalkv.bench.network.NetworkConditions.Link;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Forwards one direction of a connection in order, its close included. Both channels share one
 * event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its channel.
final class LinkForwarder extends ChannelInboundHandlerAdapter {
  /** Like a socket buffer, this limit makes the sender of a blocked link notice it. */
  private static final int MAX_QUEUED_BYTES = 4 << 20;

  private static final long BLOCKED_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** {@code bytes} is null for the close. */
  private record Delivery(long dueNanos, @Nullable ByteBuf bytes) {}

  private final NetworkConditions conditions;
  private final Link link;
  private final Channel source;
  private final Channel target;
  private final ArrayDeque<Delivery> deliveries = new ArrayDeque<>();
  private long queuedBytes;
  private boolean isTimerScheduled;

  LinkForwarder(NetworkConditions conditions, Link link, Channel source, Channel target) {
    this.conditions = conditions;
    this.link = link;
    this.source = source;
    this.target = target;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    // A copy, because a queued read buffer of up to 64 KiB would hold only a few bytes.
    addDelivery(bytes.copy());
    bytes.release();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    addDelivery(null);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException) {
      context.close();
    } else {
      context.fireExceptionCaught(cause);
    }
  }

  /** Queues {@code bytes}, or the close if they are null. */
  void addDelivery(@Nullable ByteBuf bytes) {
    deliveries.add(new Delivery(System.nanoTime() + conditions.getDelayNanos(link), bytes));
    addQueuedBytes(bytes == null ? 0 : bytes.readableBytes());
    if (!isTimerScheduled) {
      deliverDueBytes();
    }
  }

  private void deliverDueBytes() {
    isTimerScheduled = false;
    for (Delivery delivery; (delivery = deliveries.peek()) != null; deliveries.remove()) {
      long waitNanos =
          conditions.isBlocked(link) ? BLOCKED_POLL_NANOS : delivery.dueNanos() - System.nanoTime();
      if (waitNanos > 0 && !source.eventLoop().isShuttingDown()) {
        isTimerScheduled = true;
        source.eventLoop().schedule(this::deliverDueBytes, waitNanos, TimeUnit.NANOSECONDS);
        break;
      }
      ByteBuf bytes = delivery.bytes();
      if (bytes == null) {
        target.write(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
      } else {
        int byteCount = bytes.readableBytes();
        target.write(bytes).addListener(_ -> addQueuedBytes(-byteCount));
      }
    }
    target.flush();
  }

  private void addQueuedBytes(int byteCount) {
    queuedBytes += byteCount;
    source.config().setAutoRead(queuedBytes < MAX_QUEUED_BYTES);
  }
}
