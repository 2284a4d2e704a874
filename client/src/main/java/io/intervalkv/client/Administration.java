package io.intervalkv.client;

import io.intervalkv.protocol.access.AccessLevel;
import io.intervalkv.protocol.access.AccessList;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Inspects and changes a cluster through one session. See {@link Database#getAdministration}. */
public interface Administration {
  /** Asks all nodes for their status. A node that does not answer is reported with an error. */
  ClusterStatus getClusterStatus();

  CompletableFuture<ClusterStatus> getClusterStatusAsync();

  /**
   * Starts or cancels the drain or the removal of a node. With TLS, only administrators may call
   * it. Repeating a call has no further effect.
   *
   * @return the map after the change; the replicas move afterwards
   * @throws DatabaseException if the cluster refuses the change
   * @throws DatabaseUnavailableException after a timeout; the change may have been made
   */
  ClusterMap setNodeState(int nodeId, NodeState state);

  /**
   * Lets the restarted replicas of a node vote although a member of their shards is unreachable. It
   * affects only the replicas that wait now, ends with the node's process, and needs no leader of
   * any shard. With TLS, only administrators may call it.
   *
   * <p>The caller asserts that the node's disk holds everything that the node has acknowledged,
   * that no other process has its id, and that a member to which it has promised its vote has
   * stopped or restarted. <b>A false assertion can lose commits.</b>
   *
   * @throws DatabaseException if the node has found a sign that waiting replicas have lost data,
   *     such as a damaged end of their log. Only its other replicas were confirmed.
   * @throws DatabaseUnavailableException after a timeout; the disk may have been confirmed
   */
  void confirmDisk(int nodeId);

  /**
   * Is like {@link #confirmDisk}, but also confirms the replicas that may have lost data. <b>This
   * can lose commits</b> that only the unreachable member holds. Call it only if that member will
   * never return.
   */
  void confirmDiskAcceptingDataLoss(int nodeId);

  /**
   * Sets what the certificates with {@code name} may do in a namespace. The first grant ends all
   * their other access. It needs TLS and the role administrator.
   *
   * @param namespace may be {@link AccessList#ALL_NAMESPACES}
   * @param level {@code NONE} removes the grant
   * @return the map after the change, which each node enforces as soon as it has it
   * @throws DatabaseException if the cluster refuses the change
   * @throws DatabaseUnavailableException after a timeout; the change may have been made
   */
  ClusterMap setGrant(String name, String namespace, AccessLevel level);

  /** Like {@link #setGrant}, but refuses or readmits every certificate with {@code name}. */
  ClusterMap setRevoked(String name, boolean isRevoked);

  /**
   * Lists the transactions that have held keys for at least {@code minAge}. Unlike {@link
   * Database#getOutcome}, it resolves none of them. With TLS it needs the administrator role.
   */
  UndecidedTransactions listUndecidedTransactions(Duration minAge);

  /** Returns the newest cluster map that this session has loaded. */
  ClusterMap getClusterMap();

  /** Returns the totals of the session's event loop; zeros if it has no real sockets. */
  NetworkCounters getNetworkCounters();
}
