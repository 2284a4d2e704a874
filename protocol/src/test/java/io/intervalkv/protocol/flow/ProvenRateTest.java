package io.intervalkv.protocol.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProvenRateTest {
  private static final int REQUESTS_PER_MILLISECOND = 30;

  private final ProvenRate rate = new ProvenRate();

  @BeforeEach
  void serveSteadyLoad() {
    for (int count = 0; count < 300; count++) {
      addSample(10 * REQUESTS_PER_MILLISECOND, 10, /* isServed= */ true);
    }
  }

  @Test
  void excusesTheBurstThatFollowsAGap() {
    addSample(0, 120, /* isServed= */ true);
    addSample(130 * REQUESTS_PER_MILLISECOND, 10, /* isServed= */ false);

    assertThat(rate.isExceeded()).isFalse();
  }

  @Test
  void reportsTheSameBurstWithoutAGap() {
    addSample(130 * REQUESTS_PER_MILLISECOND, 10, /* isServed= */ false);

    assertThat(rate.isExceeded()).isTrue();
  }

  @Test
  void acceptsAHigherRateOnceItIsServed() {
    addSample(2000 * REQUESTS_PER_MILLISECOND, 1000, /* isServed= */ false);
    assertThat(rate.isExceeded()).isTrue();

    addSample(20 * REQUESTS_PER_MILLISECOND, 10, /* isServed= */ true);
    assertThat(rate.isExceeded()).isFalse();
  }

  private void addSample(int requestCount, long intervalMillis, boolean isServed) {
    rate.addSample(requestCount, MILLISECONDS.toNanos(intervalMillis), isServed);
  }
}
