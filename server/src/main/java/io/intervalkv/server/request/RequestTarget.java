package io.intervalkv.server.request;

import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.statemachine.LeaderService;

/** A replica, as the dispatcher sees it. */
public interface RequestTarget {
  /** Reports a request of the next batch. See {@link LeaderService#announceRequest}. */
  default void announceRequest(Request request) {}

  /** Takes over {@code request}. If it has a reply, the target must eventually send one. */
  void handleRequest(InboundRequest request);

  void handleConnectionClosed(long connectionId);
}
