package io.intervalkv.server.statemachine;

import io.intervalkv.protocol.message.Reply;

/** Answers one request. */
public interface Responder {
  /** Sends the reply. Called at most once, and never for a request that has no reply. */
  void sendReply(Reply reply);

  /** Returns a positive number that identifies the request's connection within the event loop. */
  long getConnectionId();

  /** Returns the epoch of the cluster map that the sender routed with. */
  long getMapEpoch();
}
