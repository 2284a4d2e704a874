package io.intervalkv.server.peer;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailureDetectionSettingsTest {
  @ParameterizedTest
  @CsvSource({
    "0, 65, tickInterval=PT0S",
    "10, 19, <= minElectionTimeout=PT0.019S",
    "31, 65, <= maxReplicationDelay=PT0.06S",
    "10, 3500, <= backoffPeriod=PT3S",
    "10, 4500, <= connectionTimeout=PT4S",
    "10, 5500, <= maxElectionTimeout=PT5S"
  })
  void namesViolatedRelation(int tickMillis, int timeoutMillis, String expectedMessage) {
    Duration other = Duration.ofSeconds(5);
    assertThatThrownBy(
            () ->
                new FailureDetectionSettings(
                    Duration.ofMillis(tickMillis),
                    Duration.ofMillis(timeoutMillis),
                    other,
                    other,
                    other,
                    Duration.ofSeconds(4),
                    other))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }
}
