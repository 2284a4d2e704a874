package io.intervalkv.server.replica;

import java.util.ArrayList;
import java.util.List;

/**
 * Runs a few of a loop's outgoing snapshots at a time, in the order of their requests. A stalled
 * one delays only the snapshots for the same node.
 */
public final class SnapshotScheduler {
  private final CopySpaceBudget copySpaceBudget = new CopySpaceBudget();
  private final int maxTransferCount;
  private final long bytesPerSecond;

  /** Holds at most one live transfer per follower of each replica. */
  private final List<OutgoingSnapshot> transfers = new ArrayList<>();

  private final List<OutgoingSnapshot> startedTransfers = new ArrayList<>();

  public SnapshotScheduler(SnapshotSettings settings, long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
    this.maxTransferCount = settings.maxTransferCount();
  }

  void addTransfer(OutgoingSnapshot transfer) {
    transfers.add(transfer);
  }

  public void tick(long nowNanos) {
    transfers.removeIf(OutgoingSnapshot::isEnded);
    startedTransfers.removeIf(OutgoingSnapshot::isEnded);
    for (int index = 0; index < transfers.size(); index++) {
      OutgoingSnapshot transfer = transfers.get(index);
      if (transfer.isStarted()) {
        transfer.tick(nowNanos);
      } else if (!transfer.isEnded() && hasFreeSlot(transfer.getReceiverNodeId(), nowNanos)) {
        startedTransfers.add(transfer);
        transfer.start(bytesPerSecond);
      }
    }
  }

  private boolean hasFreeSlot(int receiverNodeId, long nowNanos) {
    return startedTransfers.stream()
            .filter(
                transfer ->
                    transfer.getReceiverNodeId() == receiverNodeId || !transfer.isStalled(nowNanos))
            .count()
        < maxTransferCount;
  }

  /** Returns the bound on the incoming transfers of this loop. */
  public CopySpaceBudget getCopySpaceBudget() {
    return copySpaceBudget;
  }
}
