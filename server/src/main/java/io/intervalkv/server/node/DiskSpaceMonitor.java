package io.intervalkv.server.node;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.replica.ReplicaDriver;
import io.intervalkv.server.replica.ReplicaEnvironment;
import io.intervalkv.storage.engine.DiskBudget;
import io.intervalkv.storage.engine.DiskBudget.Use;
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
 * Measures one loop's disk and write rate, and passes the resulting {@link DiskBudget} on. It tells
 * the leaders of the loop's shards when no space remains for old versions. See
 * journal/pins-and-disk-space.md.
 */
final class DiskSpaceMonitor implements ShardRequester.ReplyHandler {

  private static final Logger LOGGER = LoggerFactory.getLogger(DiskSpaceMonitor.class);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int RATE_SAMPLE_COUNT = 4;

  private final ReplicaEnvironment environment;
  private final List<ReplicaDriver> replicas;
  private final NodeEnvironment.LoopResources resources;
  private final int loopCount;
  private final AtomicLong nodeBytesPerSecond;
  private long loopBytesPerSecond;
  private long unsampledBytes;
  private long sampleNanos;
  private @Nullable DiskBudget lastBudget;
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

  /** Measures the disk now, and then periodically. */
  void measureDisk() {
    boolean isUrgent = sampleNanos < urgentUntilNanos;
    boolean hasUrgencyChanged = isReclamationUrgent != isUrgent;
    isReclamationUrgent = isUrgent;
    long bytesPerSecond = nodeBytesPerSecond.get();
    resources
        .stateExecutors()
        .backgroundExecutor()
        .submit(
            () -> {
              if (hasUrgencyChanged) {
                resources.engine().setReclamationUrgent(isUrgent);
              }
              resources.engine().setNodeWriteRate(bytesPerSecond);
              return resources.engine().measureDiskSpace();
            },
            this::handleMeasurement);
  }

  void recordEntry(int payloadBytes) {
    unsampledBytes += payloadBytes;
  }

  void addCounters(Map<String, Long> counters) {
    if (lastBudget != null) {
      counters.putIfAbsent(CounterNames.DISK_FREE_BYTES, lastBudget.space().freeBytes());
      counters.putIfAbsent(CounterNames.DISK_SIZE_BYTES, lastBudget.space().sizeBytes());
      counters.putIfAbsent(CounterNames.DISK_RESERVE_BYTES, lastBudget.computeFloorBytes(Use.PINS));
      counters.putIfAbsent(
          CounterNames.DISK_SPARE_BYTES, Math.max(0, lastBudget.computeNodeBytes(Use.SPARE)));
    }
  }

  private void handleMeasurement(Optional<DiskSpace> space) {
    resources.eventLoop().schedule(INTERVAL_NANOS, this::measureDisk);
    long bytesPerSecond = sampleWriteRate();
    space.ifPresent(measured -> applyBudget(new DiskBudget(measured, loopCount, bytesPerSecond)));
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

  private void applyBudget(DiskBudget budget) {
    lastBudget = budget;
    environment.getCopySpaceBudget().setBudget(budget);
    if (budget.hasSpace(Use.PINS)) {
      return;
    }
    // Urgent reclamation can slow the writes, which lowers the reserve.
    urgentUntilNanos = sampleNanos + TimeUnit.SECONDS.toNanos(DiskBudget.RECLAMATION_SECONDS);
    if (!isReclamationUrgent && Endpoints.getLoopIndex(environment.getEndpoint()) == 0) {
      LOGGER.warn(
          "The disk has {} MiB free, below the reserve of {} MiB for writes of {} KiB/s; a shard ends its pins and shortens its feeds if no majority has space",
          budget.space().freeBytes() >> 20,
          budget.computeFloorBytes(Use.PINS) >> 20,
          budget.writtenBytesPerSecond() >> 10);
    }
    Request report =
        new Request.ReportLowDiskSpace(
            Endpoints.getNodeId(environment.getEndpoint()), !budget.hasSpace(Use.VERSIONS));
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
