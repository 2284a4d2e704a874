package io.intervalkv.server.restart;

import static io.intervalkv.protocol.message.PromiseStatus.FENCED;
import static io.intervalkv.protocol.message.PromiseStatus.HELD;
import static io.intervalkv.protocol.message.PromiseStatus.RELEASED;
import static io.intervalkv.protocol.message.PromiseStatus.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.message.PromiseStatus;
import io.intervalkv.protocol.message.Request.UpdateTicket;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ArbiterTest {
  private static final long NOW_NANOS = -1_000;
  private static final long MAX_PAUSE_NANOS = 50;

  private final Arbiter arbiter =
      new Arbiter(() -> NOW_NANOS, new SplittableRandom(1), MAX_PAUSE_NANOS);

  @ParameterizedTest
  @EnumSource(names = {"RELEASED", "FENCED"})
  void keepsTheFirstDecision(PromiseStatus decision) {
    long ticketId = openTicket(1);
    assertThat(updateTicket(1, ticketId, HELD, NOW_NANOS)).isEqualTo(HELD);
    assertThat(updateTicket(1, ticketId, decision, NOW_NANOS)).isEqualTo(decision);
    for (PromiseStatus status : PromiseStatus.values()) {
      assertThat(updateTicket(1, ticketId, status, NOW_NANOS)).isEqualTo(decision);
    }
  }

  @Test
  void decidesNoReplacedTicket() {
    long ticketId = openTicket(1);
    openTicket(1);
    assertThat(updateTicket(1, ticketId, RELEASED, NOW_NANOS)).isEqualTo(UNKNOWN);
  }

  @Test
  void forgetsAllTicketsOnceItsClockHasLostTime() {
    long firstId = openTicket(1);
    long secondId = openTicket(2);
    assertThat(updateTicket(1, firstId, HELD, NOW_NANOS + MAX_PAUSE_NANOS)).isEqualTo(HELD);
    assertThat(updateTicket(1, firstId, FENCED, NOW_NANOS + MAX_PAUSE_NANOS + 1))
        .isEqualTo(UNKNOWN);
    assertThat(updateTicket(2, secondId, FENCED, NOW_NANOS)).isEqualTo(UNKNOWN);
  }

  @Test
  void forgetsTheLeastRecentlyUsedTicketAtItsLimit() {
    long firstId = openTicket(0);
    long secondId = openTicket(1);
    updateTicket(0, firstId, HELD, NOW_NANOS);
    for (int shardId = 2; shardId <= Arbiter.MAX_TICKET_COUNT; shardId++) {
      openTicket(shardId);
    }
    assertThat(updateTicket(0, firstId, HELD, NOW_NANOS)).isEqualTo(HELD);
    assertThat(updateTicket(1, secondId, HELD, NOW_NANOS)).isEqualTo(UNKNOWN);
  }

  private long openTicket(int shardId) {
    return arbiter
        .handleRequest(new UpdateTicket(shardId, 256, UpdateTicket.NEW_TICKET, HELD, 0))
        .ticketId();
  }

  private PromiseStatus updateTicket(
      int shardId, long ticketId, PromiseStatus status, long minArbiterNanos) {
    return arbiter
        .handleRequest(new UpdateTicket(shardId, 256, ticketId, status, minArbiterNanos))
        .status();
  }
}
