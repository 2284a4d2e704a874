package io.intervalkv.simulation.network;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Takes the frames that match a predicate out of the network, until the rule is removed. */
public final class FrameRule {
  private record HeldFrame(Frame frame, SimulatedConnection sender) {}

  private final Predicate<Frame> predicate;
  private final List<HeldFrame> heldFrames = new ArrayList<>();
  private boolean isRemoved;

  FrameRule(Predicate<Frame> predicate) {
    this.predicate = predicate;
  }

  /** Returns the frames that were taken and have not been delivered. */
  public List<Frame> getHeldFrames() {
    return heldFrames.stream().map(HeldFrame::frame).toList();
  }

  /** Sends the held frames that match {@code selector} on their connections, in their order. */
  public void deliverFrames(Predicate<Frame> selector) {
    List<HeldFrame> selectedFrames =
        heldFrames.stream().filter(held -> selector.test(held.frame)).toList();
    heldFrames.removeAll(selectedFrames);
    selectedFrames.forEach(held -> held.sender.enqueueFrame(held.frame));
  }

  /** Reports that a part of each held frame has arrived, as it does on a slow link. */
  public void recordProgress() {
    heldFrames.forEach(held -> held.sender.recordProgress());
  }

  /** Lets later frames pass. The held frames are lost unless they are delivered. */
  public void remove() {
    isRemoved = true;
  }

  /** Delivers all held frames and removes the rule. */
  public void releaseFrames() {
    remove();
    deliverFrames(_ -> true);
  }

  boolean isRemoved() {
    return isRemoved;
  }

  boolean takeFrame(Frame frame, SimulatedConnection sender) {
    if (isRemoved || !predicate.test(frame)) {
      return false;
    }
    heldFrames.add(new HeldFrame(frame, sender));
    return true;
  }
}
