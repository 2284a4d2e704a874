package io.intervalkv.raft;

import java.util.List;

/** Identifies the process that sends a vote or an acknowledgement. See {@link QuorumRules}. */
public sealed interface Credential {
  /** A process that durably holds the log through its committed {@link Admission}. */
  record Admitted(long incarnation) implements Credential {}

  /**
   * A process in recovery mode, which lasts from its start to its admission.
   *
   * @param token random; identifies the process
   * @param mayBeCurrent false if the disk is known to have lost data, or is not examined yet
   * @param predecessors the incarnations that this process continues without a loss, by an
   *     operator's confirmation; empty without one
   */
  record Recovering(long token, long diskId, boolean mayBeCurrent, List<Long> predecessors)
      implements Credential {
    public Recovering {
      predecessors = List.copyOf(predecessors);
    }
  }
}
