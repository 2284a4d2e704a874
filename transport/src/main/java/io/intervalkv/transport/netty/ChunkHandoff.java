package io.intervalkv.transport.netty;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Passes the chunks that one loop reads to the loops of their connections, and delivers those that
 * it receives. Confined to that loop, apart from {@link #getLink}.
 */
final class ChunkHandoff {

  /** The state of one pair of loops, for either their urgent chunks or their other ones. */
  static final class Link {
    final ChunkQueue queue = new ChunkQueue();
    private final Runnable deliveryTask = queue::deliverChunks;
    private final NettyEventLoop target;

    /** Whether the chunks must not wait for the target's {@link RequestPoller}. */
    private final boolean isUrgent;

    private boolean isNotificationDue;

    private Link(LinkKey key) {
      this.target = key.target();
      this.isUrgent = key.isUrgent();
    }
  }

  private record LinkKey(NettyEventLoop target, boolean isUrgent) {}

  private final Map<LinkKey, Link> links = new ConcurrentHashMap<>();
  private final List<ChunkQueue> inboundQueues = new CopyOnWriteArrayList<>();
  private final ArrayDeque<Link> changedLinks = new ArrayDeque<>();

  Link getLink(NettyEventLoop target, boolean isUrgent) {
    return links.computeIfAbsent(new LinkKey(target, isUrgent), this::createLink);
  }

  private Link createLink(LinkKey key) {
    Link link = new Link(key);
    if (!link.isUrgent) {
      link.target.handoff.inboundQueues.add(link.queue);
    }
    return link;
  }

  void addChunk(
      RouteTable.Route route, ChunkFormat.Type type, byte[] body, int offset, int length) {
    Link link = route.link();
    // A deferring loop queues its own requests too. It then reads all its sockets before it serves
    // any request, so that the other loops get theirs in time for the round.
    if (isReadyForChunks(link) && link.target.isLoopThread() && link.queue.isDrained()) {
      route.connection().handleChunk(type, body, offset, length);
    } else if (link.queue.addChunk(route.connection(), type, body, offset, length)
        && !link.isNotificationDue) {
      link.isNotificationDue = true;
      changedLinks.add(link);
    }
  }

  private static boolean isReadyForChunks(Link link) {
    return link.isUrgent || !link.target.poller.isDeferring();
  }

  /** Wakes the loops that have new chunks, unless they will poll for them. */
  void notifyTargets() {
    for (Link link; (link = changedLinks.poll()) != null; ) {
      if (isReadyForChunks(link)) {
        link.target.execute(link.deliveryTask);
      }
      link.isNotificationDue = false;
    }
  }

  void deliverInboundChunks() {
    inboundQueues.forEach(ChunkQueue::deliverChunks);
  }
}
