package io.intervalkv.backup;

import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.PinnedSnapshot;
import java.time.Duration;
import java.util.function.Consumer;

/** Keeps a snapshot pinned during a long operation. Confined to one thread. */
final class PinRenewal {
  private static final Duration MAX_INTERVAL = Duration.ofSeconds(30);

  private final PinnedSnapshot snapshot;
  private final Duration pinDuration;
  private final Consumer<String> log;
  private long renewalNanos = System.nanoTime();

  PinRenewal(PinnedSnapshot snapshot, Duration pinDuration, Consumer<String> log) {
    this.snapshot = snapshot;
    this.pinDuration = pinDuration;
    this.log = log;
  }

  void renewPinIfDue() {
    if (System.nanoTime() - renewalNanos
        >= Math.min(pinDuration.toNanos() / 4, MAX_INTERVAL.toNanos())) {
      renewPin();
    }
  }

  void renewPin() {
    try {
      snapshot.renew(pinDuration);
      renewalNanos = System.nanoTime();
    } catch (DatabaseUnavailableException exception) {
      // The next call repeats it. A read below an expired pin fails, and is never wrong.
      log.accept("the pin was not renewed: " + exception.getMessage());
    }
  }
}
