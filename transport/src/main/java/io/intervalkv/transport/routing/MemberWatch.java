package io.intervalkv.transport.routing;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one connection, on which a node sends its map whenever a node joins. An idle client gets no
 * reply that would reveal a new node, and could otherwise miss the replacement of all that it
 * knows.
 */
public final class MemberWatch implements RequestChannel.Listener {
  private static final RequestFrame WATCH_REQUEST =
      new RequestFrame(RequestFrame.MEMBER_WATCH_ID, 0, 0, new Request.GetClusterMap());

  /** The watch moves on, in case its node has failed silently or has been removed. */
  private static final long MIN_RENEWAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long REPLY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final EventLoop loop;
  private final Connector connector;
  private final List<NodeAddress> seeds;
  private final Supplier<ClusterMap> mapSupplier;
  private final Consumer<Reply.MapReply> mapHandler;
  private final LongUnaryOperator timeoutExtender;
  private @Nullable RequestChannel channel;
  private EventLoop.@Nullable Timer timer;
  private int addressIndex;
  private int failureCount;

  MemberWatch(
      EventLoop loop,
      Connector connector,
      List<NodeAddress> seeds,
      Supplier<ClusterMap> mapSupplier,
      Consumer<Reply.MapReply> mapHandler,
      LongUnaryOperator timeoutExtender) {
    this.loop = loop;
    this.connector = connector;
    this.seeds = seeds;
    this.mapSupplier = mapSupplier;
    this.mapHandler = mapHandler;
    this.timeoutExtender = timeoutExtender;
  }

  /** Returns the seeds, and then the other nodes of {@code map}. */
  public static List<NodeAddress> listAddresses(List<NodeAddress> seeds, ClusterMap map) {
    Set<NodeAddress> addresses = new LinkedHashSet<>(seeds);
    map.getNodes().forEach(node -> addresses.add(node.address()));
    return new ArrayList<>(addresses);
  }

  void startWatch() {
    addressIndex = loop.getRandom().nextInt(Integer.MAX_VALUE);
    connectToNextNode();
  }

  void close() {
    if (timer != null) {
      timer.cancel();
    }
    if (channel != null) {
      channel.close();
    }
  }

  private void connectToNextNode() {
    ClusterMap map = mapSupplier.get();
    List<NodeAddress> addresses = listAddresses(seeds, map);
    addressIndex = (addressIndex + 1) % addresses.size();
    Handshake handshake =
        new Handshake(
            Handshake.Purpose.REQUESTS, map.getClusterId(), Endpoints.NONE, Endpoints.NONE);
    RequestChannel target =
        new RequestChannel(loop, connector, addresses.get(addressIndex), handshake, this);
    target.trySend(WATCH_REQUEST, loop.getMonotonicNanos());
    // Only now, because a close on an idle socket makes the next connection open another one.
    close();
    channel = target;
    setTimer(timeoutExtender.applyAsLong(REPLY_TIMEOUT_NANOS), () -> handleClose(target));
  }

  @Override
  public void handleReply(RequestChannel source, ReplyFrame frame) {
    if (frame.reply() instanceof Reply.MapReply reply
        && reply.map().getClusterId() == mapSupplier.get().getClusterId()) {
      failureCount = 0;
      setTimer(
          loop.getRandom().nextLong(MIN_RENEWAL_NANOS, 2 * MIN_RENEWAL_NANOS),
          this::connectToNextNode);
      mapHandler.accept(reply);
    }
  }

  /** The backoff doubles each time that all addresses have failed. */
  @Override
  public void handleClose(RequestChannel source) {
    source.close();
    int roundCount = failureCount++ / listAddresses(seeds, mapSupplier.get()).size();
    setTimer(
        Math.min(MIN_BACKOFF_NANOS << Math.min(roundCount, 12), MIN_RENEWAL_NANOS),
        this::connectToNextNode);
  }

  private void setTimer(long delayNanos, Runnable task) {
    if (timer != null) {
      timer.cancel();
    }
    timer = loop.schedule(delayNanos, task);
  }
}
