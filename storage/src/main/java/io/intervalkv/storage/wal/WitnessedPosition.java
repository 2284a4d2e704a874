package io.intervalkv.storage.wal;

/**
 * The highest durable position that one peer has reported. It is written with the log's next batch,
 * and never causes a batch.
 */
public final class WitnessedPosition {
  final int peerId;
  boolean isLogged = true;
  private DurablePosition position = DurablePosition.START;

  WitnessedPosition(int peerId) {
    this.peerId = peerId;
  }

  public DurablePosition getPosition() {
    return position;
  }

  /** Ignores a {@code reportedPosition} that is not higher. */
  public void advanceTo(DurablePosition reportedPosition) {
    if (reportedPosition.compareTo(position) > 0) {
      position = reportedPosition;
      isLogged = false;
    }
  }
}
