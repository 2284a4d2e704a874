package io.intervalkv.transport.formation;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.message.InitReply;
import io.intervalkv.protocol.message.InitRequest;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.formation.InitException.Reason;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One run of {@code init}. It polls the seeds and their initial nodes. While all of them wait with
 * equal settings, it authorizes the first initial node, the founder, to form the cluster.
 *
 * <p>This side chooses the cluster id. It can therefore tell its own cluster from an earlier one,
 * or from that of a concurrent run, also after lost replies.
 */
public final class ClusterInitializer {
  private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long POLL_INTERVAL_PER_NODE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EventLoop loop;
  private final Connector connector;
  private final Duration timeout;
  private final boolean isRestoreRequired;
  private final long startNanos;
  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private final Map<NodeAddress, Target> targets = new LinkedHashMap<>();

  /** Each process of the founder gets its own id, since its predecessor's disk may be lost. */
  private final Map<Long, Long> clusterIdsByNonce = new HashMap<>();

  /** The first reply with initial nodes, which all others must match. */
  private @Nullable Reference reference;

  private long formedClusterId;

  private record Reference(NodeAddress address, InitReply reply) {}

  private ClusterInitializer(
      EventLoop loop, Connector connector, Duration timeout, boolean isRestoreRequired) {
    this.isRestoreRequired = isRestoreRequired;
    this.loop = loop;
    this.connector = connector;
    this.timeout = timeout;
    this.startNanos = loop.getMonotonicNanos();
  }

  /**
   * Forms a cluster. Must be called on {@code loop}.
   *
   * @return the cluster id, once all initial nodes have stored it; or an {@link InitException}
   */
  public static CompletableFuture<Long> initializeCluster(
      EventLoop loop, Connector connector, List<NodeAddress> seeds, Duration timeout) {
    return initializeCluster(loop, connector, seeds, timeout, /* isRestoreRequired= */ false);
  }

  /** With {@code isRestoreRequired}, the cluster refuses applications until a restore completes. */
  public static CompletableFuture<Long> initializeCluster(
      EventLoop loop,
      Connector connector,
      List<NodeAddress> seeds,
      Duration timeout,
      boolean isRestoreRequired) {
    ClusterInitializer initializer =
        new ClusterInitializer(loop, connector, timeout, isRestoreRequired);
    seeds.forEach(initializer::addTarget);
    initializer.pollPeriodically();
    return initializer.result;
  }

  /** Returns why {@code nodeCount} initial nodes cannot hold that many replicas, or null. */
  public static @Nullable String findReplicationError(int replicationFactor, int nodeCount) {
    return replicationFactor <= nodeCount
        ? null
        : "--replicas is %d, but the count of initial nodes is %d, and nodes that join later add no replicas. List at least %d nodes in --initial-nodes, or lower --replicas"
            .formatted(replicationFactor, nodeCount, replicationFactor);
  }

  private Target addTarget(NodeAddress address) {
    return targets.computeIfAbsent(address, Target::new);
  }

  private void pollPeriodically() {
    long remainingNanos = timeout.toNanos() - (loop.getMonotonicNanos() - startNanos);
    if (result.isDone()) {
      closeConnections();
    } else if (remainingNanos <= 0) {
      reportFailure(Reason.TIMEOUT, describeTimeout());
    } else {
      boolean areAllWaiting = targets.values().stream().allMatch(Target::isWaiting);
      targets.values().forEach(target -> target.sendRequest(areAllWaiting));
      long intervalNanos =
          Math.min(
              MIN_POLL_INTERVAL_NANOS + targets.size() * POLL_INTERVAL_PER_NODE_NANOS,
              MAX_POLL_INTERVAL_NANOS);
      loop.schedule(Math.min(intervalNanos, remainingNanos), this::pollPeriodically);
    }
  }

  private void handleReply(Target sender, InitReply reply) {
    if (reply.state() == InitReply.State.WAITING) {
      checkSettings(sender, reply);
    } else if (!clusterIdsByNonce.containsValue(reply.clusterId())) {
      reportFailure(
          Reason.CLUSTER_EXISTS,
          "the node at %s %s; init runs only once for a cluster"
              .formatted(sender.address, describeCluster(reply)));
    } else {
      formedClusterId = reply.clusterId();
      if (targets.values().stream().noneMatch(Target::isMissingCluster)) {
        closeConnections();
        result.complete(formedClusterId);
      }
    }
  }

  private static String describeCluster(InitReply reply) {
    if (reply.state() == InitReply.State.DAMAGED_MEMBER) {
      return "already belongs to a cluster, although its data directory is damaged";
    }
    return "already belongs to cluster %016x%s"
        .formatted(
            reply.clusterId(),
            reply.state() == InitReply.State.JOINING
                ? ", according to its --cluster-id or to a running member of that cluster"
                : "");
  }

  private void checkSettings(Target sender, InitReply reply) {
    String error = null;
    if (reply.initialNodes().isEmpty()) {
      error = sender.isInitialNode ? "it is an initial node, but was started with --join" : null;
    } else if (reference == null) {
      reference = new Reference(sender.address, reply);
      reply.initialNodes().forEach(address -> addTarget(address).isInitialNode = true);
      error = findReplicationError(reply.replicationFactor(), reply.initialNodes().size());
    } else if (!reply.initialNodes().equals(reference.reply.initialNodes())
        || reply.shardCount() != reference.reply.shardCount()
        || reply.replicationFactor() != reference.reply.replicationFactor()) {
      error =
          "it has %s, but the node at %s has %s"
              .formatted(formatFlags(reply), reference.address, formatFlags(reference.reply));
    }
    if (error != null) {
      reportFailure(
          Reason.REFUSED, "the node at " + sender.address + " cannot form the cluster: " + error);
    }
  }

  private static String formatFlags(InitReply reply) {
    return "--initial-nodes %s --shards %d --replicas %d"
        .formatted(
            reply.initialNodes().stream()
                .map(NodeAddress::toString)
                .collect(Collectors.joining(",")),
            reply.shardCount(),
            reply.replicationFactor());
  }

  private String describeTimeout() {
    if (formedClusterId != 0) {
      return "cluster %016x has formed, but these nodes have not joined it within %d ms: %s"
          .formatted(formedClusterId, timeout.toMillis(), listErrors(Target::isMissingCluster));
    }
    String cause = listErrors(target -> target.reply == null);
    if (cause.isEmpty()) {
      cause =
          reference == null
              ? "all nodes were started with --join"
              : "the log of %s names the initial nodes that it cannot reach"
                  .formatted(reference.reply.initialNodes().get(0));
    }
    return "%s within %d ms: %s"
        .formatted(
            clusterIdsByNonce.isEmpty()
                ? "no cluster was formed"
                : "no node has confirmed the new cluster",
            timeout.toMillis(),
            cause);
  }

  private String listErrors(Predicate<Target> filter) {
    return targets.values().stream()
        .filter(filter)
        .map(target -> target.address + (target.reply == null ? ": " + target.lastError : ""))
        .collect(Collectors.joining("; "));
  }

  private void reportFailure(Reason reason, String message) {
    closeConnections();
    result.completeExceptionally(new InitException(reason, message));
  }

  private void closeConnections() {
    targets.values().forEach(target -> target.connection.close());
  }

  /** A seed or an initial node. */
  private final class Target implements ConnectionListener {
    private final NodeAddress address;
    private final PollConnection connection;
    private boolean isInitialNode;

    /** The last reply on the current connection. */
    private @Nullable InitReply reply;

    private String lastError = "no reply";

    Target(NodeAddress address) {
      this.address = address;
      this.connection =
          new PollConnection(loop, connector, address, Handshake.Purpose.INITIALIZATION, this);
    }

    boolean isWaiting() {
      return reply != null && reply.state() == InitReply.State.WAITING;
    }

    boolean isMissingCluster() {
      return isInitialNode
          && (reply == null
              || reply.state() != InitReply.State.MEMBER
              || reply.clusterId() != formedClusterId);
    }

    void sendRequest(boolean areAllWaiting) {
      if (areAllWaiting && reply != null && reply.initialNodes().indexOf(address) == 0) {
        long clusterId =
            clusterIdsByNonce.computeIfAbsent(
                reply.nonce(), nonce -> loop.getRandom().nextLong(1, Long.MAX_VALUE));
        connection.sendPoll(
            new InitRequest(clusterId, reply.nonce(), reply.replyNanos(), isRestoreRequired));
      } else {
        connection.sendPoll(InitRequest.QUERY);
      }
    }

    @Override
    public void handleFrame(BinaryReader frame) {
      reply = InitReply.decode(frame);
      handleReply(this, reply);
    }

    @Override
    public void handleClose(String reason, boolean isRefused) {
      reply = null;
      lastError = reason;
      if (isRefused) {
        reportFailure(Reason.REFUSED, "the node at " + address + " refuses init: " + reason);
      }
    }

    @Override
    public void handleAuthenticationFailure(String reason) {
      reportFailure(Reason.REFUSED, "authentication failed: " + address + ": " + reason);
    }
  }
}
