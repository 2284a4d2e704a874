package io.intervalkv.simulation.runtime;

import io.intervalkv.protocol.cluster.Release;
import io.intervalkv.protocol.codec.FormatRange;

/**
 * The programs that a {@link Machine} can run. They are the same classes with different format
 * ranges. Their names are fixed, so that a seed has one trace in every build of the same sources.
 */
public final class Releases {
  private static final int LATEST_VERSION = FormatRange.SUPPORTED.maxVersion();

  /** Runs everywhere, unless a test upgrades the cluster. */
  public static final Release DEFAULT = new Release("default", FormatRange.SUPPORTED);

  /** If this build supports only one format, the version before it has the same encodings. */
  public static final Release OLD =
      new Release("old", new FormatRange(LATEST_VERSION - 1, LATEST_VERSION - 1));

  public static final Release NEW =
      new Release("new", new FormatRange(LATEST_VERSION - 1, LATEST_VERSION));

  private Releases() {}
}
