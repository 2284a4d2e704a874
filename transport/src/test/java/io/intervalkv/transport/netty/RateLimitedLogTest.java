package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.slf4j.event.Level;
import org.slf4j.event.SubstituteLoggingEvent;
import org.slf4j.helpers.SubstituteLogger;

class RateLimitedLogTest {
  @Test
  void writesOneWarningPerSecond() {
    Queue<SubstituteLoggingEvent> events = new ArrayDeque<>();
    long startNanos = System.nanoTime();
    RateLimitedLog log = new RateLimitedLog(new SubstituteLogger("test", events, false));
    for (int index = 0; index < 1000; index++) {
      log.logWarning("malformed frame {}", index);
    }
    long elapsedSeconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);

    assertThat(events).hasSize(1000);
    assertThat(events.stream().filter(event -> event.getLevel() == Level.WARN).count())
        .isBetween(1L, 1 + elapsedSeconds);
  }
}
