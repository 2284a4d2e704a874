package io.intervalkv.server.request;

import io.intervalkv.server.metrics.ProposalListeners;
import io.intervalkv.transport.diagnostics.Phase;
import io.intervalkv.transport.diagnostics.Stage;
import io.intervalkv.transport.diagnostics.Trace;
import java.util.function.LongSupplier;

/** Adds the phases of a request on this node to its trace. */
final class TracedRequest {
  private final Trace trace;
  private final LongSupplier clock;
  private final ProposalListeners proposals;
  private final Runnable proposalListener = this::recordProposal;

  /** The loop's first proposal in the present phase, or 0. */
  private long proposalNanos;

  TracedRequest(Trace trace, LongSupplier clock, ProposalListeners proposals) {
    this.trace = trace;
    this.clock = clock;
    this.proposals = proposals;
  }

  void endPhase(Phase phase) {
    if (phase == Phase.REPLICATION && proposalNanos != 0) {
      trace.endStage(Stage.ROUND, proposalNanos);
    }
    trace.endStage(convertPhase(phase), clock.getAsLong());
    proposalNanos = 0;
    proposals.addListener(proposalListener);
  }

  /** Ends the last phase, and returns the trace for the reply. */
  Trace finishTrace(Phase lastPhase) {
    endPhase(lastPhase);
    proposals.removeListener(proposalListener);
    return trace.withSendStage(Stage.REPLY_PASS);
  }

  private void recordProposal() {
    proposalNanos = clock.getAsLong();
  }

  private static Stage convertPhase(Phase phase) {
    return switch (phase) {
      case QUEUE, LARGE_TRANSFER -> Stage.NODE_QUEUE;
      case LEADER_CHANGE -> Stage.LEADER_CHANGE;
      case INTENT_WAIT -> Stage.INTENT_WAIT;
      case KEY_WAIT -> Stage.KEY_WAIT;
      case STORAGE -> Stage.STORAGE;
      case REPLICATION -> Stage.REPLICATION;
      case DECISION_WAIT, READ, VOTE, RETRY -> Stage.UNTRACED;
    };
  }
}
