package io.intervalkv.server.shard;

import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.statemachine.Responder;
import java.util.ArrayList;
import java.util.List;

/** The snapshot pins of a leader, as of the end of its log. */
final class PinTable {
  private final LeaderContext context;
  private List<SnapshotPin> proposedPins;

  PinTable(LeaderContext context) {
    this.context = context;
    this.proposedPins = context.applied.getPins();
  }

  /** Returns whether {@code pinId} exists or is within {@link Limits#MAX_PIN_COUNT}. */
  boolean hasCapacity(long pinId) {
    return proposedPins.size() < Limits.MAX_PIN_COUNT
        || proposedPins.stream().anyMatch(pin -> pin.pinId() == pinId);
  }

  /** Returns the lowest pinned version, or {@link Long#MAX_VALUE} if there is no pin. */
  long getMinVersion() {
    return proposedPins.stream().mapToLong(SnapshotPin::version).min().orElse(Long.MAX_VALUE);
  }

  void removeExpiredPins(long nowMicros) {
    List<SnapshotPin> livePins =
        proposedPins.stream().filter(pin -> pin.expiryMicros() > nowMicros).toList();
    if (livePins.size() < proposedPins.size()) {
      logPins(livePins);
    }
  }

  void logPin(Request.Pin request, Responder responder) {
    long version =
        request.version() == Request.Read.LATEST
            ? context.computeVersionCoveringVotes(request.sessionVersion())
            : request.version();
    long pinnedVersion = version;
    List<SnapshotPin> pins = new ArrayList<>();
    for (SnapshotPin pin : proposedPins) {
      if (pin.pinId() != request.pinId()) {
        pins.add(pin);
      } else {
        // The client may use the reply to an earlier copy of this request.
        pinnedVersion = Math.min(pinnedVersion, pin.version());
      }
    }
    if (request.durationMicros() > 0) {
      pins.add(
          new SnapshotPin(
              request.pinId(),
              pinnedVersion,
              context.loop.getClusterMicros() + request.durationMicros()));
    }
    logPins(pins).runAfterApplied(() -> responder.sendReply(new Reply.PinReply(version)));
  }

  private CommandLog.Batch logPins(List<SnapshotPin> pins) {
    proposedPins = pins;
    return context.log.appendCommand(new ShardCommand.SetPins(pins));
  }
}
