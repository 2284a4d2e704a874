package io.intervalkv.server.statemachine;

import io.intervalkv.protocol.message.ContendedKey;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.protocol.message.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serves requests during one term of leadership. Only {@link #exportState} follows {@link #stop}.
 */
public interface LeaderService {
  /**
   * Reports each request of a batch before the first is handled, so that the service can overlap
   * their cache misses. It must have no other effect: {@code request} is not validated, and may
   * never be handled.
   */
  default void announceRequest(Request request) {}

  void handleRequest(Request request, Responder responder);

  /** Reports that the connection which {@link Responder#getConnectionId} identifies has closed. */
  void handleConnectionClosed(long connectionId);

  /** See {@link ReplicaStatus#maxUndecidedMillis}. */
  long getMaxUndecidedMillis();

  /** See {@link ReplicaStatus#contendedKeys}. */
  List<ContendedKey> getContendedKeys();

  /**
   * Ends the term. It is called before any entry of a later term is applied, and never from within
   * a call that the service makes. The caller answers the unanswered requests with {@code
   * NOT_LEADER}, and ignores later calls to their responders.
   */
  void stop();

  /** Proposes all commands that wait for a round, because a transfer is about to start. */
  default void flushCommands() {}

  /** Returns what a successor may inherit, if anything. It must follow {@link #stop}. */
  default @Nullable LeaderState exportState() {
    return null;
  }
}
