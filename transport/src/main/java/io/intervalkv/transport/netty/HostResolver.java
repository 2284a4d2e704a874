package io.intervalkv.transport.netty;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.runtime.EventLoop;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Selects the IP addresses of one loop's connections. Confined to the loop.
 *
 * <p>A JVM caches a lookup for 30 s or longer, and a library must not change that. So after a
 * failed connection, another node is asked to resolve the name, and its answer is tried too. The
 * handshake names the cluster and the node, so a wrong answer costs only time.
 */
final class HostResolver {
  /** A blocking lookup. */
  interface NameService {
    InetAddress[] lookUpHost(String host) throws UnknownHostException;
  }

  /** Has at most one thread per loop and address, so that a blocked lookup delays no other. */
  private static final Executor LOOKUP_POOL =
      Executors.newCachedThreadPool(new DefaultThreadFactory("intervalkv-resolver", true));

  /** After this time, a connection uses the previous result of a lookup, if there is one. */
  private static final long LOOKUP_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final EventLoop loop;
  private final NameService nameService;
  private final Consumer<NodeAddress> querySender;
  private final Map<NodeAddress, Host> hosts = new HashMap<>();

  /**
   * @param querySender asks another node, whose answer goes to {@link #addReportedAddress}
   */
  HostResolver(EventLoop loop, NameService nameService, Consumer<NodeAddress> querySender) {
    this.loop = loop;
    this.nameService = nameService;
    this.querySender = querySender;
  }

  /** Runs {@code callback} in a later task, with no address if none is known. */
  void resolveAddress(NodeAddress address, Consumer<Optional<InetAddress>> callback) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(address.host());
    if (literal != null) {
      loop.execute(() -> callback.accept(Optional.of(literal)));
      return;
    }
    Host host = hosts.computeIfAbsent(address, ignored -> new Host());
    host.callbacks.add(callback);
    if (!host.listCandidates().isEmpty()) {
      loop.schedule(LOOKUP_TIMEOUT_NANOS, host::runCallbacks);
    }
    if (!host.isLookupRunning) {
      host.isLookupRunning = true;
      LOOKUP_POOL.execute(
          () -> {
            List<InetAddress> result = lookUpHost(address.host());
            loop.execute(() -> host.finishLookup(result));
          });
    }
  }

  /** Reports that no handshake succeeded at {@code ipAddress}, which is null if none was known. */
  void reportFailure(NodeAddress address, @Nullable InetAddress ipAddress) {
    Host host = hosts.get(address);
    if (host == null) {
      return;
    }
    if (ipAddress != null) {
      host.failedAddresses.add(ipAddress);
    }
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos >= host.nextQueryNanos) {
      host.nextQueryNanos = nowNanos + QUERY_INTERVAL_NANOS;
      querySender.accept(address);
    }
  }

  void addReportedAddress(NodeAddress address, String ipAddress) {
    Host host = hosts.get(address);
    if (host != null) {
      host.reportedAddress = NetUtil.createInetAddressFromIpAddressString(ipAddress);
    }
  }

  private List<InetAddress> lookUpHost(String host) {
    try {
      return List.of(nameService.lookUpHost(host));
    } catch (UnknownHostException | RuntimeException exception) {
      return List.of();
    }
  }

  private static final class Host {
    final List<Consumer<Optional<InetAddress>>> callbacks = new ArrayList<>();
    final Set<InetAddress> failedAddresses = new HashSet<>();

    /** The last successful lookup, which outlasts an outage of the name service. */
    List<InetAddress> resolvedAddresses = List.of();

    @Nullable InetAddress reportedAddress;
    boolean isLookupRunning;
    long nextQueryNanos;

    void finishLookup(List<InetAddress> result) {
      isLookupRunning = false;
      if (!result.isEmpty()) {
        resolvedAddresses = result;
      }
      runCallbacks();
    }

    void runCallbacks() {
      List<Consumer<Optional<InetAddress>>> dueCallbacks = List.copyOf(callbacks);
      callbacks.clear();
      dueCallbacks.forEach(callback -> callback.accept(selectAddress()));
    }

    List<InetAddress> listCandidates() {
      List<InetAddress> candidates = new ArrayList<>(resolvedAddresses);
      if (reportedAddress != null) {
        candidates.add(reportedAddress);
      }
      return candidates;
    }

    private Optional<InetAddress> selectAddress() {
      List<InetAddress> candidates = listCandidates();
      failedAddresses.retainAll(candidates);
      if (failedAddresses.containsAll(candidates)) {
        failedAddresses.clear();
      }
      return candidates.stream().filter(address -> !failedAddresses.contains(address)).findFirst();
    }
  }
}
