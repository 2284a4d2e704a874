package io.intervalkv.client.internal.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class KnownFencesTest {
  private static final Key ROW_KEY = Key.of("order");
  private static final long VERSION = 100_000_000;

  @Test
  void ordersOnlyItsOwnKeyUntilAFenceIsEvicted() {
    KnownFences fences = new KnownFences();
    fences.addFence(ROW_KEY, VERSION);
    assertThat(fences.getPrecedingVersion(ROW_KEY)).isEqualTo(VERSION);
    assertThat(fences.getPrecedingVersion(Key.of("other"))).isZero();

    for (int index = 0; index < KnownFences.MAX_FENCE_COUNT; index++) {
      fences.addFence(Key.of("order" + index), 2 * VERSION);
    }

    // An evicted fence may be from a shard with a fast clock.
    assertThat(fences.getPrecedingVersion(ROW_KEY)).isZero();
    fences.raiseMinPreferredVersion(VERSION + 1);
    assertThat(fences.getPrecedingVersion(ROW_KEY)).isEqualTo(VERSION);
  }

  @Test
  void keepsAFenceThatIsStillUsed() {
    KnownFences fences = new KnownFences();
    fences.addFence(ROW_KEY, VERSION);

    for (int index = 0; index < 2 * KnownFences.MAX_FENCE_COUNT; index++) {
      fences.addFence(Key.of("order" + index), VERSION);
      assertThat(fences.getPrecedingVersion(ROW_KEY)).isEqualTo(VERSION);
    }
    assertThat(fences.getPrecedingVersion(Key.of("order0"))).isZero();
  }

  /** The test's thread stands for a virtual thread without a carrier. */
  @Test
  void addsAFenceWhileAnotherThreadHoldsTheMonitor() {
    KnownFences fences = new KnownFences();
    synchronized (fences) {
      assertThat(CompletableFuture.runAsync(() -> fences.addFence(ROW_KEY, VERSION)))
          .succeedsWithin(Duration.ofSeconds(60));
    }
    assertThat(fences.getPrecedingVersion(ROW_KEY)).isEqualTo(VERSION);
  }

  @Test
  void sharesFencesOnlyWithinACluster() {
    KnownFences.getSharedInstance(-1).addFence(ROW_KEY, VERSION);

    assertThat(KnownFences.getSharedInstance(-1).getPrecedingVersion(ROW_KEY)).isEqualTo(VERSION);
    assertThat(KnownFences.getSharedInstance(-2).getPrecedingVersion(ROW_KEY)).isZero();
  }
}
