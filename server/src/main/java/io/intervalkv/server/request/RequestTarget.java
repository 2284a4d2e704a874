package io.intervalkv.server.request;

/** A replica, as the dispatcher sees it. */
public interface RequestTarget {
  /** Takes over {@code request}. If it has a reply, the target must eventually send one. */
  void handleRequest(InboundRequest request);

  void handleConnectionClosed(long connectionId);
}
