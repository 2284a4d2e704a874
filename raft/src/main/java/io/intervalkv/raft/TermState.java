package io.intervalkv.raft;

/** The current term and vote, and whether they have reached the disk. */
final class TermState {
  private final RaftLogStore store;
  private final Runnable durabilityListener;
  private HardState state;
  private int pendingWriteCount;

  TermState(RaftLogStore store, HardState state, Runnable durabilityListener) {
    this.store = store;
    this.state = state;
    this.durabilityListener = durabilityListener;
  }

  long getTerm() {
    return state.term();
  }

  long getVoteFloorTerm() {
    return state.voteFloorTerm();
  }

  boolean hasVoted() {
    return state.votedFor() != 0;
  }

  boolean isDurable() {
    return pendingWriteCount == 0;
  }

  void saveState(long term, int votedFor) {
    saveState(new HardState(term, votedFor, state.voteFloorTerm()));
  }

  /** Raises {@link HardState#voteFloorTerm} to the current term. */
  void raiseVoteFloor() {
    if (state.voteFloorTerm() < state.term()) {
      saveState(new HardState(state.term(), state.votedFor(), state.term()));
    }
  }

  /** No log of an earlier history than that of the vote floor can win an election. */
  long getCommittedHistoryNumber() {
    return HistoryNumbers.getHistoryNumber(state.voteFloorTerm());
  }

  /** Raises the vote floor to the start of a history that has a committed entry. */
  void recordCommittedHistory(long historyNumber) {
    if (historyNumber > getCommittedHistoryNumber()) {
      saveState(
          new HardState(
              state.term(), state.votedFor(), HistoryNumbers.getFirstTerm(historyNumber)));
    }
  }

  boolean isVoteFloorRaised() {
    return isDurable() && state.voteFloorTerm() == state.term();
  }

  private void saveState(HardState newState) {
    state = newState;
    store.saveHardState(state);
    pendingWriteCount++;
    store.runAfterDurable(
        () -> {
          pendingWriteCount--;
          durabilityListener.run();
        });
  }
}
