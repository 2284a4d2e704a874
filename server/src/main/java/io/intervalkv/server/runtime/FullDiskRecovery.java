package io.intervalkv.server.runtime;

import io.intervalkv.server.damage.LoopRecovery;
import io.intervalkv.server.formation.NodeRecord;
import io.intervalkv.server.formation.NodeRecordFile;
import io.intervalkv.storage.engine.DiskBudget;
import io.intervalkv.storage.engine.DiskSpace;
import java.time.Duration;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the full disk of a stopped node, whose state has versions that only a running node could
 * collect. It deletes that state, which the other replicas then repair. The log and the votes stay.
 * See journal/bugs/pin-filled-one-disk.md.
 *
 * @param repairBytesPerSecond the expected rate of the repair
 */
record FullDiskRecovery(
    DataDirectory directory, ReplicaInspector inspector, long repairBytesPerSecond) {
  private static final Logger LOGGER = LoggerFactory.getLogger(FullDiskRecovery.class);

  /**
   * Deletes the state if its repair would leave spare space, and would take at most {@code
   * downtime}. Until then, an operator who frees space restores the redundancy sooner.
   */
  void discardStateIfRepairable(DiskSpace space, Duration downtime) {
    long stateBytes = directory.measureStateBytes();
    int loopCount = Math.max(1, DataDirectory.countLoopDirectories(directory.getPath()));
    long maxRepairBytes =
        Math.min(
            downtime.toSeconds() * repairBytesPerSecond,
            new DiskBudget(
                    new DiskSpace(space.freeBytes() + stateBytes, space.sizeBytes()), loopCount, 0)
                .computeNodeBytes(DiskBudget.Use.SPARE));
    if (stateBytes == 0 || maxRepairBytes <= 0) {
      return;
    }
    OptionalLong repairBytes = measureRepairBytes();
    if (repairBytes.isPresent() && repairBytes.getAsLong() <= maxRepairBytes) {
      LOGGER.warn(
          "The node deletes its state of {} MiB from the full disk. The other replicas are healthy, and repair it with {} MiB",
          stateBytes >> 20,
          repairBytes.getAsLong() >> 20);
      directory.deleteStates();
    }
  }

  private OptionalLong measureRepairBytes() {
    NodeRecord record = NodeRecordFile.readIntactRecord(directory.openNodeDirectory()).orElse(null);
    if (record == null
        || record.cluster() == null
        || record.requireCluster().founding().settings().replicationFactor()
            < LoopRecovery.MIN_LOG_REBUILD_REPLICA_COUNT) {
      return OptionalLong.empty();
    }
    return inspector.measureRepairBytes(record.requireCluster().map(), record.nodeId());
  }
}
