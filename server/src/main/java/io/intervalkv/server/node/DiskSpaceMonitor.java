package io.intervalkv.server.node;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.replica.ReplicaDriver;
import io.intervalkv.server.replica.ReplicaEnvironment;
import io.intervalkv.storage.engine.DiskSpace;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the leaders of one loop's shards when the node's disk is almost full, so that they stop
 * keeping old versions. See journal/pins-and-disk-space.md.
 */
final class DiskSpaceMonitor implements ShardRequester.ReplyHandler {

  private static final Logger LOGGER = LoggerFactory.getLogger(DiskSpaceMonitor.class);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int RATE_SAMPLE_COUNT = 4;

  /** The writes for which space must remain while the space of an ended pin returns. */
  private static final long RECLAMATION_SECONDS = 60;

  /** A log segment and a flush. */
  private static final long MIN_LOOP_BYTES = 128L << 20;

  /** The output of a compaction. */
  private static final long MAX_LOOP_BYTES = 1L << 30;

  private final ReplicaEnvironment environment;
  private final List<ReplicaDriver> replicas;
  private final NodeEnvironment.LoopResources resources;
  private final int loopCount;
  private final AtomicLong nodeBytesPerSecond;
  private long loopBytesPerSecond;
  private long unsampledBytes;
  private long sampleNanos;
  private long reserveBytes;
  private long spareBytes;
  private @Nullable DiskSpace lastSpace;
  private long urgentUntilNanos = Long.MIN_VALUE;
  private boolean isReclamationUrgent;

  /**
   * @param nodeBytesPerSecond the sum of the write rates of all loops, to which each adds its own
   */
  DiskSpaceMonitor(
      ReplicaEnvironment environment,
      List<ReplicaDriver> replicas,
      NodeEnvironment.LoopResources resources,
      int loopCount,
      AtomicLong nodeBytesPerSecond) {
    this.environment = environment;
    this.replicas = replicas;
    this.resources = resources;
    this.loopCount = loopCount;
    this.nodeBytesPerSecond = nodeBytesPerSecond;
    this.sampleNanos = resources.eventLoop().getMonotonicNanos();
  }

  /**
   * Returns the free space below which pins end. A node with few writes has no large compactions
   * soon, so a backup of its almost full disk still completes.
   */
  static long computeReserveBytes(long diskSizeBytes, int loopCount, long bytesPerSecond) {
    long temporaryBytes =
        Math.clamp(
            bytesPerSecond * TimeUnit.HOURS.toSeconds(1),
            loopCount * MIN_LOOP_BYTES,
            loopCount * MAX_LOOP_BYTES);
    return Math.min(temporaryBytes, diskSizeBytes / 4) + RECLAMATION_SECONDS * bytesPerSecond;
  }

  /** Measures the disk now, and then periodically. */
  void measureDisk() {
    boolean isUrgent = sampleNanos < urgentUntilNanos;
    boolean hasUrgencyChanged = isReclamationUrgent != isUrgent;
    isReclamationUrgent = isUrgent;
    resources
        .stateExecutors()
        .backgroundExecutor()
        .submit(
            () -> {
              if (hasUrgencyChanged) {
                resources.engine().setReclamationUrgent(isUrgent);
              }
              return resources.engine().measureDiskSpace();
            },
            this::handleMeasurement);
  }

  void recordEntry(int payloadBytes) {
    unsampledBytes += payloadBytes;
  }

  void addCounters(Map<String, Long> counters) {
    if (lastSpace != null) {
      counters.putIfAbsent(CounterNames.DISK_FREE_BYTES, lastSpace.freeBytes());
      counters.putIfAbsent(CounterNames.DISK_SIZE_BYTES, lastSpace.sizeBytes());
      counters.putIfAbsent(CounterNames.DISK_RESERVE_BYTES, reserveBytes);
      counters.putIfAbsent(CounterNames.DISK_SPARE_BYTES, Math.max(0, spareBytes));
    }
  }

  private void handleMeasurement(Optional<DiskSpace> space) {
    resources.eventLoop().schedule(INTERVAL_NANOS, this::measureDisk);
    long bytesPerSecond = sampleWriteRate();
    space.ifPresent(measured -> checkSpace(measured, bytesPerSecond));
  }

  private long sampleWriteRate() {
    long nowNanos = resources.eventLoop().getMonotonicNanos();
    long sample = (long) (unsampledBytes * 1e9 / Math.max(INTERVAL_NANOS, nowNanos - sampleNanos));
    long change = (sample - loopBytesPerSecond) / RATE_SAMPLE_COUNT;
    loopBytesPerSecond += change;
    unsampledBytes = 0;
    sampleNanos = nowNanos;
    return nodeBytesPerSecond.addAndGet(change);
  }

  private void checkSpace(DiskSpace space, long bytesPerSecond) {
    lastSpace = space;
    reserveBytes = computeReserveBytes(space.sizeBytes(), loopCount, bytesPerSecond);
    // The chunks in memtables do not use the disk yet.
    long unflushedBytes = Math.min(loopCount * MIN_LOOP_BYTES, space.sizeBytes() / 8);
    spareBytes = space.freeBytes() - reserveBytes - unflushedBytes;
    // A repair restores the fault tolerance of its shard, so it may use a part of the reserve.
    environment
        .getCopySpaceBudget()
        .setRemainingBytes(
            spareBytes / loopCount,
            (space.freeBytes() - reserveBytes / 4 * 3) / loopCount,
            (space.freeBytes() - reserveBytes / 4) / loopCount);
    if (space.freeBytes() >= reserveBytes) {
      return;
    }
    // Urgent reclamation can slow the writes, which lowers the reserve.
    urgentUntilNanos = sampleNanos + TimeUnit.SECONDS.toNanos(RECLAMATION_SECONDS);
    if (!isReclamationUrgent && Endpoints.getLoopIndex(environment.getEndpoint()) == 0) {
      LOGGER.warn(
          "The disk has {} MiB free, below the reserve of {} MiB for writes of {} KiB/s; the pins of this node's shards end",
          space.freeBytes() >> 20,
          reserveBytes >> 20,
          bytesPerSecond >> 10);
    }
    Request report =
        new Request.ReportLowDiskSpace(
            Endpoints.getNodeId(environment.getEndpoint()), space.freeBytes() < reserveBytes / 2);
    for (ReplicaDriver replica : replicas) {
      int shardId = replica.getShard().shardId();
      if (shardId != ClusterMap.METADATA_SHARD_ID && !isEmptyTarget(replica)) {
        environment.getRequester().sendRequest(shardId, report, sampleNanos + INTERVAL_NANOS, this);
      }
    }
  }

  /** Such a target of a move refuses its copy, so the end of a pin would free nothing here. */
  private boolean isEmptyTarget(ReplicaDriver replica) {
    if (replica.getShard().replicas().contains(environment.getEndpoint())) {
      return false;
    }
    ReplicaStatus status = replica.getStatus();
    return status.appliedIndex() == 0 || status.role() == ReplicaStatus.Role.RECOVERING;
  }

  @Override
  public void handleReply(Reply reply) {
    environment.countEvent("disk_space_reports");
  }

  @Override
  public void handleTimeout(String lastError) {
    environment.countEvent("disk_space_report_timeouts");
  }
}
