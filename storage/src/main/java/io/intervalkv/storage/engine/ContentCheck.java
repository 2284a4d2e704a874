package io.intervalkv.storage.engine;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Judges the content of a closed engine before it is opened for writing. Each method gets the
 * lookup of {@link KeySpace#METADATA}, which returns null for an absent key.
 */
public interface ContentCheck {
  /** Returns whether a non-empty engine is a replacement that was never finished. */
  boolean isPartialCopy(Function<byte[], byte @Nullable []> metadata);

  /** Describes a completed flush that the engine lacks, or returns null. */
  @Nullable String findLostFlush(Function<byte[], byte @Nullable []> metadata);
}
