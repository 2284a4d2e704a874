package io.intervalkv.server.replica;

/**
 * The properties by which {@link LeaderSelection} compares the replicas of a shard, from the most
 * important one. The first in which the leader is worse than the best replica is the reason for a
 * transfer, and determines its {@link TransferMode}.
 */
enum LeaderCriterion {
  /** The node is not shutting down. */
  RUNNING(TransferMode.PREPARED, "this node is stopping"),
  /** The log of the leader makes progress. */
  WORKING_DISK(TransferMode.IMMEDIATE, "the disk of this loop has stalled"),
  /** Clients can connect to the node, or a follower can relay their requests. */
  OPEN_PORT(TransferMode.IMMEDIATE, "no follower can connect to this node"),
  /** The disk has space, or those with space are no quorum. */
  FREE_SPACE(TransferMode.PREPARED, "the disk of this node is almost full"),
  /** The successor has had no recent failure, or it replaces a leader that has one. */
  PROBATION_ENDED,
  /** The replica can fill the target of a drain or rebuild. */
  MOVE_TARGET_REACHED(TransferMode.PLANNED, "this node does not reach the target of its move"),
  /** The node neither drains nor avoids leadership. */
  RANK(TransferMode.PLANNED, "this node drains or avoids leadership"),
  /** The loop is not several times slower than another one. */
  LOW_DELAY(TransferMode.IMMEDIATE, "this loop delays its requests"),
  /** The replica leads, or no replica moves and no slow sync would prolong the transfer. */
  CHEAP_TRANSFER,
  /** The node is not saturated, or it is fast and the shard belongs to its share. */
  HEADROOM(TransferMode.PLANNED, "this node is saturated"),
  /** A transfer is being prepared. Its completion keeps the shards of all loops together. */
  PREPARATION_STARTED,
  /** The node is about as healthy as the best one. */
  HEALTH(TransferMode.PLANNED, "that node is healthier"),
  /** The term has lasted long enough for all nodes to have seen its effect. */
  MIN_TERM_ENDED,
  /** A new process leads one shard, and no more, until it has compiled a leader's code. */
  WARMUP(TransferMode.PLANNED, "a node is warming up"),
  /** The node leads the most shards, while none is saturated. */
  GATHERING(TransferMode.PLANNED, "the leaders of the group gather there"),
  /** The cluster map, which spreads the leaders evenly, prefers the replica. */
  PREFERENCE(TransferMode.PLANNED, "that is its preferred leader"),
  /** The replica leads. Otherwise, the shards of a loop take turns among equal successors. */
  SUCCESSION_ORDER;

  private final TransferMode mode;
  private final String reason;

  LeaderCriterion(TransferMode mode, String reason) {
    this.mode = mode;
    this.reason = reason;
  }

  /** Creates a criterion that only prevents or continues a transfer. */
  LeaderCriterion() {
    this(TransferMode.PLANNED, "it was selected earlier");
  }

  TransferMode getMode() {
    return mode;
  }

  String getReason() {
    return reason;
  }
}
