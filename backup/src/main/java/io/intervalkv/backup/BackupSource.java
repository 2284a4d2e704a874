package io.intervalkv.backup;

import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Selects one state of a backup.
 *
 * @param time null selects the latest state
 * @param temporaryDirectory gets the last value of each key that has changed since the snapshot
 */
public record BackupSource(ObjectStore store, @Nullable Instant time, Path temporaryDirectory) {
  /** Selects the latest state, and the temporary directory of the JVM. */
  public BackupSource(ObjectStore store) {
    this(store, null, Path.of(System.getProperty("java.io.tmpdir")));
  }
}
