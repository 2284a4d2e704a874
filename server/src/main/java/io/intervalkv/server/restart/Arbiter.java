package io.intervalkv.server.restart;

import io.intervalkv.protocol.message.PromiseStatus;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Decides, for the promises of replicas on other nodes, whether the release or the fence came
 * first. Its tickets are in memory only, since a disk could be rolled back. Forgetting one is safe.
 */
public final class Arbiter {
  static final int MAX_TICKET_COUNT = 16_384;

  private record Member(int shardId, int endpoint) {}

  private record Ticket(long id, PromiseStatus status) {}

  private final LongSupplier monotonicClock;
  private final RandomGenerator random;
  private final long maxPauseNanos;

  /** The least recently used one is first. */
  private final SequencedMap<Member, Ticket> ticketsByMember = new LinkedHashMap<>();

  /**
   * @param maxPauseNanos the tolerated loss of {@code monotonicClock} against a requester's clock
   */
  public Arbiter(LongSupplier monotonicClock, RandomGenerator random, long maxPauseNanos) {
    this.monotonicClock = monotonicClock;
    this.random = random;
    this.maxPauseNanos = maxPauseNanos;
  }

  public Reply.TicketReply handleRequest(Request.UpdateTicket request) {
    long nowNanos = monotonicClock.getAsLong();
    Member member = new Member(request.shardId(), request.endpoint());
    Ticket ticket = ticketsByMember.get(member);
    Reply.TicketReply unknownReply =
        new Reply.TicketReply(request.ticketId(), PromiseStatus.UNKNOWN, nowNanos);
    if (request.ticketId() == Request.UpdateTicket.NEW_TICKET) {
      ticket = new Ticket(random.nextLong() | 1, PromiseStatus.HELD);
    } else if (ticket == null || ticket.id() != request.ticketId()) {
      return unknownReply;
    } else if (request.minArbiterNanos() - nowNanos > maxPauseNanos) {
      // This machine was restored with its memory and its clock, and may have forgotten decisions.
      ticketsByMember.clear();
      return unknownReply;
    } else if (ticket.status() == PromiseStatus.HELD) {
      ticket = new Ticket(ticket.id(), request.status());
    }
    ticketsByMember.putLast(member, ticket);
    if (ticketsByMember.size() > MAX_TICKET_COUNT) {
      ticketsByMember.pollFirstEntry();
    }
    return new Reply.TicketReply(ticket.id(), ticket.status(), nowNanos);
  }
}
