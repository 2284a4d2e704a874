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

  boolean canVoteFor(int candidateId) {
    return state.votedFor() == 0 || state.votedFor() == candidateId;
  }

  boolean hasVoted() {
    return state.votedFor() != 0;
  }

  boolean isDurable() {
    return pendingWriteCount == 0;
  }

  void saveState(long term, int votedFor) {
    state = new HardState(term, votedFor);
    store.saveHardState(state);
    pendingWriteCount++;
    store.runAfterDurable(
        () -> {
          pendingWriteCount--;
          durabilityListener.run();
        });
  }
}
