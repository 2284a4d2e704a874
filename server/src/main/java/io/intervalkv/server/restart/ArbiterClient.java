package io.intervalkv.server.restart;

import io.intervalkv.protocol.message.PromiseStatus;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Sends the requests for one ticket to its {@link Arbiter}. */
final class ArbiterClient {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  final int nodeId;

  private final RestartCheck.Host host;
  private final int shardId;
  private final int promiserEndpoint;
  private long ticketId;

  /** A lower bound of the arbiter's monotonic clock, minus the local one. */
  private long clockOffsetNanos;

  private int pendingCount;

  ArbiterClient(
      RestartCheck.Host host, int nodeId, int shardId, int promiserEndpoint, long ticketId) {
    this.host = host;
    this.nodeId = nodeId;
    this.shardId = shardId;
    this.promiserEndpoint = promiserEndpoint;
    this.ticketId = ticketId;
  }

  long getTicketId() {
    return ticketId;
  }

  boolean isIdle() {
    return pendingCount == 0;
  }

  /** Returns a time that the arbiter's clock has reached, unless its machine was restored. */
  long getMinArbiterNanos() {
    return host.getEventLoop().getMonotonicNanos() + clockOffsetNanos;
  }

  void recordArbiterTime(long arbiterNanos) {
    clockOffsetNanos = arbiterNanos - host.getEventLoop().getMonotonicNanos();
  }

  /**
   * Passes the ticket's status to {@code handler}; {@link PromiseStatus#UNKNOWN} after a failure.
   */
  void requestStatus(PromiseStatus status, Consumer<PromiseStatus> handler) {
    pendingCount++;
    Consumer<PromiseStatus> completion =
        result -> {
          pendingCount--;
          handler.accept(result);
        };
    host.sendToNode(
        nodeId,
        new Request.UpdateTicket(shardId, promiserEndpoint, ticketId, status, getMinArbiterNanos()),
        host.getEventLoop().getMonotonicNanos() + TIMEOUT_NANOS,
        ShardRequester.ReplyHandler.of(
            reply -> completion.accept(recordReply(reply)),
            _ -> completion.accept(PromiseStatus.UNKNOWN)));
  }

  private PromiseStatus recordReply(Reply reply) {
    if (!(reply instanceof Reply.TicketReply ticket) || ticket.status() == PromiseStatus.UNKNOWN) {
      return PromiseStatus.UNKNOWN;
    }
    ticketId = ticket.ticketId();
    recordArbiterTime(ticket.arbiterNanos());
    return ticket.status();
  }
}
