package io.intervalkv.client.status;

/**
 * An incomplete restore, during which a shard refuses applications.
 *
 * @param sequenceNumber increases with each change of phase or owner
 * @param path the location of the backup
 */
public record RestoreDetails(long sequenceNumber, Phase phase, String path) {
  /** The step that the restore has reached. */
  public enum Phase {
    /** It checks that the cluster is empty. */
    CHECKING,
    /** It writes the backup's rows. */
    WRITING,
    /** It is being abandoned, and deletes all rows. */
    DELETING
  }
}
