package io.intervalkv.protocol.message;

/** Names in {@link NodeStatus#counters} that tools depend on. */
public final class CounterNames {
  /** User and system CPU time of the process. */
  public static final String CPU_MICROS = "cpu_micros";

  /** Heap allocation of the process. */
  public static final String ALLOCATED_BYTES = "allocated_bytes";

  /**
   * Not a total: the longest pause that ended in the last {@link #COLLECTOR_PAUSE_WINDOW_MILLIS}.
   */
  public static final String MAX_COLLECTOR_PAUSE_MILLIS = "max_collector_pause_millis";

  public static final long COLLECTOR_PAUSE_WINDOW_MILLIS = 2000;

  /** Socket writes. One write is one packet, unless it exceeds the path's segment size. */
  public static final String PACKETS_SENT = "packets_sent";

  public static final String BYTES_SENT = "bytes_sent";

  /** Calls of {@code fdatasync} on write-ahead logs. */
  public static final String LOG_SYNCS = "log_syncs";

  /** Elections that a replica of this node won, including leadership transfers. */
  public static final String ELECTIONS_WON = "elections_won";

  /** Planned transfers that the node has started. Each also counts as an election on its target. */
  public static final String LEADERSHIP_TRANSFERS = "leadership_transfers";

  /** A gauge: replicas that have just started, or still fill their row cache. */
  public static final String COLD_REPLICAS = "cold_replicas";

  /** A gauge: the recent mean delay with which a sleeping thread of the node wakes up. */
  public static final String SCHEDULING_DELAY_MICROS = "scheduling_delay_micros";

  /** Entries of the slow-transaction log, also those that its rate limit suppressed. */
  public static final String SLOW_STEPS = "slow_steps";

  /** Not a total: the replicas that have yet to record that their disk is current. */
  public static final String UNCHECKED_REPLICAS = "unchecked_replicas";

  /** Not a total: the replicas that wait for an unreachable member, or for a disk confirmation. */
  public static final String UNCONFIRMED_REPLICAS = "unconfirmed_replicas";

  /** Not a total: those of the {@link #UNCONFIRMED_REPLICAS} that may have lost commits. */
  public static final String SUSPECT_REPLICAS = "suspect_replicas";

  /**
   * Not a total: those of the {@link #UNCONFIRMED_REPLICAS} whose confirmation ends a promise, and
   * so asserts that the process which held it has ended.
   */
  public static final String PROMISED_REPLICAS = "promised_replicas";

  /** Reports of peers that remember writes which a confirmed disk lacked. */
  public static final String FALSE_CONFIRMATIONS = "false_confirmations";

  /** Not a total: the serving leaders whose log has stalled or lagged for 2 seconds. */
  public static final String LAGGING_LEADERS = "lagging_leaders";

  /** Logs that were opened without proof that their discarded tail was never acknowledged. */
  public static final String UNVERIFIED_LOG_TAILS = "unverified_log_tails";

  /** Connections that exceeded a limit of the listener. */
  public static final String CONNECTIONS_REFUSED = "connections_refused";

  /** Pins that a leader ended because a replica's disk was almost full, once for each shard. */
  public static final String PINS_ENDED_FOR_DISK_SPACE = "pins_ended_for_disk_space";

  // These are not totals.
  public static final String CLIENT_CONNECTIONS = "client_connections";
  public static final String MAX_CLIENT_CONNECTIONS = "max_client_connections";
  public static final String DISK_FREE_BYTES = "disk_free_bytes";
  public static final String DISK_SIZE_BYTES = "disk_size_bytes";

  /** Not a total: the free space below which the node has the pins of its shards ended. */
  public static final String DISK_RESERVE_BYTES = "disk_reserve_bytes";

  /** Not a total: the disk space that new replicas may take. */
  public static final String DISK_SPARE_BYTES = "disk_spare_bytes";

  /** Not a total: the loops that cannot continue to store new replicas. */
  public static final String REFUSING_LOOPS = "refusing_loops";

  /** Not a total: the logs and state databases with known damage that is not repaired yet. */
  public static final String DAMAGED_STORES = "damaged_stores";

  /** Damaged state databases that were replaced. */
  public static final String STATE_REWRITES = "state_rewrites";

  /** The log segments and state databases in which damage was found, including repaired ones. */
  public static final String DAMAGE_DETECTIONS = "damage_detections";

  public static final String SCRUBBED_BYTES = "scrubbed_bytes";

  /** Not a total: the wall clock by which all loops had last completed a scrub, or 0. */
  public static final String SCRUB_COMPLETION_MICROS = "scrub_completion_micros";

  private CounterNames() {}
}
