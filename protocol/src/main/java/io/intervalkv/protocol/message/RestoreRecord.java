package io.intervalkv.protocol.message;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;

/**
 * The state of a cluster's latest restore. Each data shard replicates a copy, and replaces it only
 * with a record that has a higher {@code sequenceNumber}. A new record goes to the first data shard
 * before any other, where that rule is a compare-and-set. So all copies belong to one sequence.
 *
 * @param jobId the {@code runId} that began the restore
 * @param runId identifies the process that wrote this record, and so owns the restore
 * @param minVersion no application reads or commits below it, where a restore was incomplete
 * @param backupId identifies the content of the backup
 * @param path the location of the backup, for operators
 */
public record RestoreRecord(
    long sequenceNumber,
    Phase phase,
    long jobId,
    long runId,
    long minVersion,
    String backupId,
    String path)
    implements Encodable {
  /** The run id of every request that no restore has sent. */
  public static final long NO_RUN_ID = 0;

  /** The maximum length of {@code backupId} and of {@code path}. */
  public static final int MAX_TEXT_LENGTH = 4096;

  public static final RestoreRecord INITIAL =
      new RestoreRecord(0, Phase.NONE, NO_RUN_ID, NO_RUN_ID, 0, "", "");

  /** Replaces {@link #INITIAL} in a cluster that was formed for a restore. No process owns it. */
  private static final RestoreRecord INITIAL_LOCK =
      new RestoreRecord(1, Phase.CHECKING, NO_RUN_ID, NO_RUN_ID, 0, "", "");

  /** The ordinals are stored. */
  public enum Phase {
    /** There was no restore, or it was refused or abandoned. */
    NONE,
    /** The owner checks that the cluster is empty, and cannot write. */
    CHECKING,
    /** The owner writes the backup's rows. */
    WRITING,
    /** The owner deletes all rows, to abandon the restore. */
    DELETING,
    /** All rows of the backup were written. */
    COMPLETE
  }

  /** Returns whether a shard with this record refuses applications. */
  public boolean isLocked() {
    return phase != Phase.NONE && phase != Phase.COMPLETE;
  }

  /** Returns whether the cluster is empty and locked, and a restore of any backup may begin. */
  public boolean isAwaitingBackup() {
    return phase == Phase.CHECKING && backupId.isEmpty();
  }

  /** Returns a copy for which {@link #isAwaitingBackup} holds. */
  public RestoreRecord withAwaitedBackup() {
    return new RestoreRecord(sequenceNumber, Phase.CHECKING, jobId, runId, minVersion, "", "");
  }

  /** Returns the record that applies to a shard of {@code map} which stores this one. */
  public RestoreRecord applyInitialLock(ClusterMap map) {
    return sequenceNumber == 0 && map.isRestoreRequired() ? INITIAL_LOCK : this;
  }

  /** Returns a copy that shows only the progress, and names no process and no backup. */
  public RestoreRecord withoutOwnerAndBackup() {
    return new RestoreRecord(sequenceNumber, phase, NO_RUN_ID, NO_RUN_ID, minVersion, "", "");
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(sequenceNumber);
    writer.writeEnum(phase);
    writer.writeLong(jobId);
    writer.writeLong(runId);
    writer.writeLong(minVersion);
    writer.writeString(backupId);
    writer.writeString(path);
  }

  public static RestoreRecord decode(BinaryReader reader) {
    return new RestoreRecord(
        reader.readNonNegativeLong(),
        reader.readEnum(Phase.values()),
        reader.readLong(),
        reader.readLong(),
        reader.readNonNegativeLong(),
        reader.readString(),
        reader.readString());
  }
}
