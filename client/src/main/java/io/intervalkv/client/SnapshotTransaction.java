package io.intervalkv.client;

import java.util.OptionalLong;

/**
 * A read-only transaction at one version, which its first read selects. It never aborts, never
 * delays a writer, may read any number of keys, and holds nothing that must be closed. After about
 * 40 s its reads throw {@link SnapshotTooOldException}. A failed read may be repeated.
 */
public interface SnapshotTransaction extends ReadView {
  /** Returns the version, or an empty optional until the first read has selected it. */
  OptionalLong getVersion();
}
