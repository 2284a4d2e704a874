package io.intervalkv.backup;

import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.protocol.Limits;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Keeps a snapshot pinned during a long operation. Confined to one thread. */
final class PinRenewal {
  private static final Duration MAX_INTERVAL = Duration.ofSeconds(30);
  private static final Duration MAX_PIN_DURATION =
      Duration.of(Limits.MAX_PIN_MICROS, ChronoUnit.MICROS);

  private final PinnedSnapshot snapshot;
  private final Duration minRemainingTime;
  private final Consumer<String> log;
  private long renewalNanos = System.nanoTime();

  /**
   * @param minRemainingTime for which the pin outlasts an interruption between two renewals
   */
  PinRenewal(PinnedSnapshot snapshot, Duration minRemainingTime, Consumer<String> log) {
    this.snapshot = snapshot;
    this.minRemainingTime = minRemainingTime;
    this.log = log;
  }

  /** Adds the time until the next renewal, which waits for a tick and for a checkpoint. */
  static Duration computePinDuration(Duration minRemainingTime) {
    Duration duration =
        minRemainingTime
            .plus(computeInterval(minRemainingTime))
            .plus(WorkerPool.TICK_INTERVAL.multipliedBy(2));
    return Collections.min(List.of(duration, MAX_PIN_DURATION));
  }

  private static Duration computeInterval(Duration minRemainingTime) {
    return Collections.min(List.of(minRemainingTime.dividedBy(4), MAX_INTERVAL));
  }

  void renewPinIfDue() {
    if (System.nanoTime() - renewalNanos >= computeInterval(minRemainingTime).toNanos()) {
      renewPin();
    }
  }

  void renewPin() {
    try {
      snapshot.renew(computePinDuration(minRemainingTime));
      renewalNanos = System.nanoTime();
    } catch (DatabaseUnavailableException exception) {
      // The next call repeats it. A read below an expired pin fails, and is never wrong.
      log.accept("the pin was not renewed: " + exception.getMessage());
    }
  }
}
