package io.intervalkv.protocol;

import java.util.concurrent.TimeUnit;

/** The limits of change feeds. */
public final class FeedLimits {
  public static final int MAX_FEED_COUNT = 32;
  public static final long MAX_RETENTION_MICROS = TimeUnit.DAYS.toMicros(30);

  private FeedLimits() {}
}
