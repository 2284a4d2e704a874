package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.server.statemachine.Responder;

/** A vote or a decision that is reported once its entry is committed. */
record PendingStateReply(ParticipantState state, Responder responder) implements Runnable {
  @Override
  public void run() {
    responder.sendReply(new Reply.StateReply(state));
  }
}
