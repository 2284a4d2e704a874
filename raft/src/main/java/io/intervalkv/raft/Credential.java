package io.intervalkv.raft;

import java.util.List;

/** Identifies the process that sends a vote or an acknowledgement. See {@link QuorumRules}. */
public sealed interface Credential {
  /** Returns the member without which this process counts toward no majority, or 0. */
  int witnessId();

  /**
   * A process that durably holds the log through its committed {@link Admission}.
   *
   * @param fencedIncarnations those of other members that can never count without this process
   */
  record Admitted(long incarnation, int witnessId, List<Long> fencedIncarnations)
      implements Credential {
    public Admitted {
      fencedIncarnations = List.copyOf(fencedIncarnations);
    }

    public Admitted(long incarnation) {
      this(incarnation, 0, List.of());
    }
  }

  /**
   * A process in recovery mode, which lasts from its start to its admission.
   *
   * @param token random; identifies the process
   * @param mayBeCurrent false if the disk is known to have lost data, or is not examined yet
   * @param predecessors the incarnations that this process continues without a loss, by an
   *     operator's confirmation; empty without one
   */
  record Recovering(
      long token, long diskId, boolean mayBeCurrent, List<Long> predecessors, int witnessId)
      implements Credential {
    public Recovering {
      predecessors = List.copyOf(predecessors);
    }

    public Recovering(long token, long diskId, boolean mayBeCurrent, List<Long> predecessors) {
      this(token, diskId, mayBeCurrent, predecessors, 0);
    }
  }
}
