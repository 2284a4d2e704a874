package io.intervalkv.storage.state;

/** Tells the host of a replica about checksum errors in its state. Called on the event loop. */
public interface DamageListener {
  /**
   * Reports that reads or an install will never complete. The host must stop using the state, and
   * start no install while {@link ReplicaState#isAwaitingRewrite}.
   */
  void onStateUnusable();

  /** Reverses {@link #onStateUnusable}, because the damage was not in this replica's data. */
  void onStateIntact();
}
