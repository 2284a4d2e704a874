package io.intervalkv.transport.netty;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.transport.Handshake;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The event loops of one node, proxy or session. Their connections to one address and for one
 * purpose share a socket. Thread-safe.
 */
public final class LoopGroup {
  /**
   * The purpose is a part of the key, so that heartbeats never wait behind log entries in a kernel
   * buffer. A proxy's own requests are separate, because the first connection of a socket selects
   * its {@link SocketOutput.Batching}. The other parts select the {@link ConnectionBudget.Kind}.
   */
  private record SocketKey(
      NodeAddress address,
      Handshake.Purpose purpose,
      int sourceNodeId,
      boolean isAdministrative,
      boolean isForwarded) {}

  final long minWriteDelayNanos;
  private final UnaryOperator<Runnable> threadWrapper;

  /** The versions that the sockets of this group negotiate. */
  final FormatRange formats;

  /** See {@link WriteScheduler#isActivation}. */
  final LongAdder sessionActivationCount = new LongAdder();

  final WriteBudget writeBudget = new WriteBudget();
  final PassClock passClock = new PassClock();

  private final List<NettyEventLoop> loops = new CopyOnWriteArrayList<>();
  final RoundWrites roundWrites;
  final ReplyRounds replyRounds = new ReplyRounds();
  final LoopBalancer balancer = new LoopBalancer();
  private final Map<SocketKey, OpenedSocket> sockets = new ConcurrentHashMap<>();
  private final Map<Long, NodeAddress> proxiesByClusterId = new ConcurrentHashMap<>();
  private @Nullable AddressQueries addressQueries;

  public LoopGroup() {
    this(UnaryOperator.identity());
  }

  /**
   * @param threadWrapper is applied to the body of each thread that runs the loops
   */
  public LoopGroup(UnaryOperator<Runnable> threadWrapper) {
    this(WriteScheduler.MIN_DELAY_NANOS, FormatRange.SUPPORTED, threadWrapper);
  }

  LoopGroup(long minWriteDelayNanos) {
    this(minWriteDelayNanos, FormatRange.SUPPORTED);
  }

  LoopGroup(long minWriteDelayNanos, FormatRange formats) {
    this(minWriteDelayNanos, formats, UnaryOperator.identity());
  }

  private LoopGroup(
      long minWriteDelayNanos, FormatRange formats, UnaryOperator<Runnable> threadWrapper) {
    this.threadWrapper = threadWrapper;
    this.formats = formats;
    this.minWriteDelayNanos = minWriteDelayNanos;
    this.roundWrites = new RoundWrites(loops, minWriteDelayNanos);
  }

  /** Lets the loops share threads while their load is low. */
  public void enableSharedThreads() {
    balancer.enable();
  }

  /** Returns the loop that reads the fewest sockets. */
  static NettyEventLoop selectOwner(List<NettyEventLoop> candidates) {
    // Sockets that are accepted at once are not counted yet, so ties are broken at random.
    List<NettyEventLoop> shuffled = new ArrayList<>(candidates);
    Collections.shuffle(shuffled);
    return Collections.min(shuffled, Comparator.comparingInt(NettyEventLoop::getSocketCount));
  }

  ThreadFactory createThreadFactory(String threadName, boolean isDaemon) {
    ThreadFactory factory = new DefaultThreadFactory(threadName, isDaemon);
    return body -> factory.newThread(threadWrapper.apply(body));
  }

  void addLoop(NettyEventLoop loop) {
    loops.add(loop);
  }

  int getLoopCount() {
    return loops.size();
  }

  synchronized AddressQueries getAddressQueries() {
    if (addressQueries == null) {
      addressQueries = new AddressQueries(loops.get(0));
    }
    return addressQueries;
  }

  synchronized NettyConnection createConnection(
      NettyEventLoop loop, NodeAddress address, Handshake handshake) {
    SocketKey key =
        new SocketKey(
            handshake.isFromSession()
                ? proxiesByClusterId.getOrDefault(handshake.clusterId(), address)
                : address,
            handshake.purpose(),
            Endpoints.getNodeId(handshake.sourceEndpoint()),
            handshake.isAdministrative(),
            handshake.assertedOrigin() != null);
    OpenedSocket existing = sockets.get(key);
    NettyConnection connection =
        existing == null ? null : existing.tryCreateConnection(loop, handshake);
    if (connection == null) {
      OpenedSocket socket =
          new OpenedSocket(
              selectOwner(loops), key.address(), handshake, closed -> sockets.remove(key, closed));
      sockets.put(key, socket);
      connection = Objects.requireNonNull(socket.tryCreateConnection(loop, handshake));
      socket.loop.execute(socket::startConnecting);
    }
    return connection;
  }

  /**
   * Sends all later connections of sessions with {@code clusterId} through the proxy at {@code
   * address}.
   */
  void setProxy(long clusterId, NodeAddress address) {
    proxiesByClusterId.put(clusterId, address);
  }

  boolean isProxy(NodeAddress address) {
    return proxiesByClusterId.containsValue(address);
  }

  long sumSocketWriteCounts() {
    long writeCount = 0;
    for (NettyEventLoop loop : loops) {
      writeCount += loop.getSocketWriteCount();
    }
    return writeCount;
  }
}
