package io.intervalkv.server.node;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.replica.MetadataReporter;
import io.intervalkv.server.replica.ReplicaEnvironment;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the metadata shard while one loop cannot store a new replica, so that the moves to its node
 * get other targets. Such a node still answers its peers, and so is not marked as down.
 */
final class RefusalReporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(RefusalReporter.class);
  private static final long INTERVAL_NANOS =
      TimeUnit.SECONDS.toNanos(Request.RefuseReplicas.VALIDITY_SECONDS) / 4;

  private final ReplicaEnvironment environment;
  private final LoopStorage storage;
  private final BooleanSupplier isBlockedByDamage;
  private final long rebuildDelayNanos;
  private final MetadataReporter reporter;
  private long nextReportNanos = Long.MIN_VALUE;
  private boolean wasDiskHung;

  /**
   * @param isBlockedByDamage tells whether a new replica has had to wait for a repair that is
   *     unfinished
   */
  RefusalReporter(
      ReplicaEnvironment environment,
      LoopStorage storage,
      Duration rebuildDelay,
      BooleanSupplier isBlockedByDamage) {
    this.isBlockedByDamage = isBlockedByDamage;
    this.environment = environment;
    this.storage = storage;
    this.rebuildDelayNanos = rebuildDelay.toNanos();
    this.reporter = new MetadataReporter(environment);
  }

  void tick(long nowNanos) {
    if (nowNanos < nextReportNanos) {
      return;
    }
    boolean isDiskHung = storage.getWriteStallNanos() > rebuildDelayNanos;
    if (isDiskHung && !wasDiskHung) {
      LOGGER.warn(
          "The disk has completed no write for the rebuild delay, so no replica moves here");
    }
    wasDiskHung = isDiskHung;
    if ((isDiskHung
            || isBlockedByDamage.getAsBoolean()
            || environment.getCopySpaceBudget().isRefusing(nowNanos))
        && reporter.sendReport(
            new Request.RefuseReplicas(Endpoints.getNodeId(environment.getEndpoint())))) {
      nextReportNanos = nowNanos + INTERVAL_NANOS;
      environment.countEvent("replica_refusal_reports");
    }
  }
}
