package io.intervalkv.transport.netty;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Passes the chunks that one loop reads to the loops of their connections, and delivers those that
 * it receives. Confined to that loop, apart from {@link #createRoute}.
 */
final class ChunkHandoff {

  /**
   * The way from a socket's loop to one connection. The reader accesses no field of the connection,
   * whose cache lines belong to another core.
   */
  record Route(NettyConnection connection, Link link) {}

  /** The state of one pair of loops. */
  static final class Link {
    final ChunkQueue queue = new ChunkQueue();
    private final Runnable deliveryTask = queue::deliverChunks;
    private final NettyEventLoop target;
    private boolean isNotificationDue;
    private boolean isUrgent;

    private Link(NettyEventLoop target) {
      this.target = target;
    }
  }

  private final NettyEventLoop loop;
  private final Map<NettyEventLoop, Link> linksByTarget = new ConcurrentHashMap<>();
  private final List<ChunkQueue> inboundQueues = new CopyOnWriteArrayList<>();
  private final ArrayDeque<Link> changedLinks = new ArrayDeque<>();

  ChunkHandoff(NettyEventLoop loop) {
    this.loop = loop;
  }

  Route createRoute(NettyConnection connection) {
    return new Route(connection, linksByTarget.computeIfAbsent(connection.loop, this::createLink));
  }

  private Link createLink(NettyEventLoop target) {
    Link link = new Link(target);
    target.handoff.inboundQueues.add(link.queue);
    return link;
  }

  /**
   * @param isUrgent whether the chunk must not wait for the target's {@link RequestPoller}
   */
  void addChunk(
      Route route, ChunkFormat.Type type, byte[] body, int offset, int length, boolean isUrgent) {
    Link link = route.link();
    // A deferring loop queues its own requests too. It then reads all its sockets before it serves
    // any request, so that the other loops get theirs in time for the round.
    if (link.target == loop
        && (isUrgent || (!loop.poller.isDeferring() && link.queue.isDrained()))) {
      route.connection().handleChunk(type, body, offset, length);
    } else if (link.queue.addChunk(route.connection(), type, body, offset, length) || isUrgent) {
      link.isUrgent |= isUrgent;
      if (!link.isNotificationDue) {
        link.isNotificationDue = true;
        changedLinks.add(link);
      }
    }
  }

  /** Wakes the loops that have new chunks, unless they will poll for them. */
  void notifyTargets() {
    for (Link link; (link = changedLinks.poll()) != null; ) {
      if (link.isUrgent || !link.target.poller.isDeferring()) {
        link.target.execute(link.deliveryTask);
      }
      link.isNotificationDue = false;
      link.isUrgent = false;
    }
  }

  void deliverInboundChunks() {
    inboundQueues.forEach(ChunkQueue::deliverChunks);
  }
}
