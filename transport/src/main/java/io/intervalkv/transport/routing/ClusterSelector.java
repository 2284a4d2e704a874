package io.intervalkv.transport.routing;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.transport.Connector;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which cluster the configuration of a client or an empty node names.
 *
 * <p>A configured cluster id decides. Without one, the cluster that answers at a listed address is
 * selected only if every listed address is verified: it is the address of a present or former
 * member, resolves to the same IP address and port as one, or has itself answered for that cluster,
 * as a proxy does. Neither the count of answers nor a timeout verifies an address.
 */
public final class ClusterSelector {
  private final Connector connector;
  private final Set<NodeAddress> listedAddresses;
  private final long configuredClusterId;

  private final Set<NodeAddress> answeredAddresses = new HashSet<>();

  /** The first address that has answered for each cluster. */
  private final Map<Long, NodeAddress> addressesByClusterId = new LinkedHashMap<>();

  private final Set<NodeAddress> memberAddresses = new LinkedHashSet<>();

  /** Each value is its key with an IP address as the host. */
  private final Map<NodeAddress, NodeAddress> resolvedAddresses = new HashMap<>();

  /**
   * @param configuredClusterId 0 if the configuration has none
   */
  public ClusterSelector(
      Connector connector, List<NodeAddress> listedAddresses, long configuredClusterId) {
    this.connector = connector;
    this.listedAddresses = new LinkedHashSet<>(listedAddresses);
    this.configuredClusterId = configuredClusterId;
  }

  /** Makes the address of an empty node count as that of a member, under any of its names. */
  public void addLocalAddress(NodeAddress address) {
    listedAddresses.remove(address);
    memberAddresses.add(address);
  }

  /** Records that {@code sender} has answered with {@code map}. Ignores an unlisted sender. */
  public void recordAnswer(NodeAddress sender, ClusterMap map) {
    if (!listedAddresses.contains(sender)) {
      return;
    }
    answeredAddresses.add(sender);
    addressesByClusterId.putIfAbsent(map.getClusterId(), sender);
    if (configuredClusterId == 0) {
      map.getNodes().forEach(node -> memberAddresses.add(node.address()));
      memberAddresses.addAll(map.getRemovedAddresses());
      resolveHosts();
    }
  }

  /** Resolves the unverified addresses, and the members' addresses that could equal them. */
  private void resolveHosts() {
    List<NodeAddress> unverified = listUnverifiedAddresses();
    Set<Integer> ports = unverified.stream().map(NodeAddress::port).collect(Collectors.toSet());
    Stream.concat(unverified.stream(), memberAddresses.stream())
        .filter(address -> ports.contains(address.port()) && !address.isUnixSocket())
        .filter(address -> !resolvedAddresses.containsKey(address))
        .forEach(
            address ->
                connector.resolveHost(
                    address,
                    ipAddress ->
                        resolvedAddresses.put(
                            address, new NodeAddress(ipAddress, address.port()))));
  }

  /** Returns the id of the selected cluster, or 0 if the answers so far select none. */
  public long findClusterId() {
    if (configuredClusterId != 0) {
      return configuredClusterId;
    }
    List<Long> clusterIds = listAnsweringClusterIds();
    return clusterIds.size() == 1 && listUnverifiedAddresses().isEmpty() ? clusterIds.get(0) : 0;
  }

  /** Returns the clusters that have answered, in the order of their first answers. */
  public List<Long> listAnsweringClusterIds() {
    return List.copyOf(addressesByClusterId.keySet());
  }

  /** Returns the listed addresses that are not known to belong to the answering cluster. */
  public List<NodeAddress> listUnverifiedAddresses() {
    Set<NodeAddress> resolvedMembers =
        memberAddresses.stream().map(this::getResolvedAddress).collect(Collectors.toSet());
    return listedAddresses.stream()
        .filter(address -> !answeredAddresses.contains(address))
        .filter(address -> !resolvedMembers.contains(getResolvedAddress(address)))
        .toList();
  }

  private NodeAddress getResolvedAddress(NodeAddress address) {
    return resolvedAddresses.getOrDefault(address, address);
  }

  /**
   * Returns how the answers contradict the configuration, or null. They do so if all listed
   * addresses belong to other clusters than the configured one, or, without a configured one, if
   * two clusters have answered.
   */
  public @Nullable String findConflict() {
    if (configuredClusterId == 0) {
      return listAnsweringClusterIds().size() > 1 ? describeAnswers() : null;
    }
    return answeredAddresses.size() == listedAddresses.size()
            && !answeredAddresses.isEmpty()
            && !addressesByClusterId.containsKey(configuredClusterId)
        ? "cluster-id is %016x, but %s".formatted(configuredClusterId, describeAnswers())
        : null;
  }

  /** Returns why the answering cluster is not selected, or null if it is or none has answered. */
  public @Nullable String describeUnverifiedAddresses() {
    return answeredAddresses.isEmpty() || findClusterId() != 0
        ? null
        : "%s, but %s did not answer, and are no present or former members of it"
            .formatted(describeAnswers(), listUnverifiedAddresses());
  }

  /** Names one address of each answering cluster. */
  private String describeAnswers() {
    return addressesByClusterId.entrySet().stream()
        .map(entry -> "%s belongs to cluster %016x".formatted(entry.getValue(), entry.getKey()))
        .collect(Collectors.joining(", and "));
  }
}
