package io.intervalkv.server.time;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * The wall clocks of the nodes that this one has heard while it has no current time. Its logged
 * time lags by the length of its outage, which only they show. Confined to the loop.
 */
final class PeerWallClocks {
  /** Keeps the estimate below a reference whose hosts' clocks differ slightly from these. */
  private static final long MARGIN_MICROS = TimeUnit.MILLISECONDS.toMicros(20);

  private static final long MAX_AGE_MICROS = TimeUnit.SECONDS.toMicros(10);

  private final Map<Integer, TimeBound> clocksByNodeId = new HashMap<>();

  /**
   * Returns the lower median of the recent clocks and the local one. So one wrong clock cannot move
   * the time forward, which cannot be undone.
   */
  TimeBound addClock(int nodeId, long wallMicros, long localWallMicros, long nowMicros) {
    clocksByNodeId.values().removeIf(clock -> nowMicros - clock.rawMicros() > MAX_AGE_MICROS);
    clocksByNodeId.put(nodeId, new TimeBound(Math.max(0, wallMicros), nowMicros));
    long[] clocksMicros =
        LongStream.concat(
                LongStream.of(localWallMicros),
                clocksByNodeId.values().stream().mapToLong(clock -> clock.extendAsLower(nowMicros)))
            .sorted()
            .toArray();
    long medianMicros = clocksMicros[(clocksMicros.length - 1) / 2];
    return new TimeBound(Math.max(MARGIN_MICROS, medianMicros) - MARGIN_MICROS, nowMicros);
  }
}
