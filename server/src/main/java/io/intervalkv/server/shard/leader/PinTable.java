package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.shard.concurrency.AttemptTable;
import io.intervalkv.server.shard.concurrency.CommandLog;
import io.intervalkv.server.shard.concurrency.VersionBounds;
import io.intervalkv.server.shard.replicated.EarlyCollection;
import io.intervalkv.server.shard.replicated.ShardCommand;
import io.intervalkv.server.shard.replicated.ShardStateMachine;
import io.intervalkv.server.shard.replicated.SnapshotPin;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.server.statemachine.NonceTable;
import io.intervalkv.server.statemachine.Responder;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The snapshot pins of a leader, as of the end of its log. Only a pin of this table can be renewed.
 * An expired pin holds no version back, and stays until the garbage collection passes it.
 */
final class PinTable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PinTable.class);

  private final LoopContext loopContext;
  private final int shardId;
  private final CommandLog log;
  private final VersionBounds bounds;
  private final AttemptTable attempts;
  private final RetentionClockDriver retentionClock;
  private final NonceTable nonces;
  private List<SnapshotPin> proposedPins;

  PinTable(
      LoopContext loopContext,
      int shardId,
      CommandLog log,
      VersionBounds bounds,
      AttemptTable attempts,
      RetentionClockDriver retentionClock,
      ShardStateMachine stateMachine) {
    this.loopContext = loopContext;
    this.shardId = shardId;
    this.log = log;
    this.bounds = bounds;
    this.attempts = attempts;
    this.retentionClock = retentionClock;
    this.nonces = new NonceTable(loopContext.getEventLoop().getRandom(), Limits.MAX_PIN_COUNT);
    this.proposedPins = stateMachine.getPins();
    migratePins();
  }

  private void migratePins() {
    List<SnapshotPin> pins =
        proposedPins.stream()
            .map(
                pin ->
                    pin.migrateExpiry(
                        loopContext.getClusterMicros(), retentionClock.getElapsedMicros()))
            .toList();
    if (!pins.equals(proposedPins)) {
      logPins(pins);
    }
  }

  /** Returns whether {@code pinId} exists or is within {@link Limits#MAX_PIN_COUNT}. */
  boolean hasCapacity(long pinId) {
    return listLivePins().size() < Limits.MAX_PIN_COUNT || containsPin(pinId);
  }

  boolean containsPin(long pinId) {
    return proposedPins.stream().anyMatch(pin -> pin.pinId() == pinId);
  }

  /**
   * Removes the pins that the garbage collection may pass.
   *
   * @param shortage if not null, no pin below its version stays
   * @return the highest garbage collection version up to {@code version} that the others permit
   */
  long removePassedPins(long version, @Nullable EarlyCollection shortage) {
    long gcVersion = version;
    for (SnapshotPin pin : listLivePins()) {
      if (shortage == null || pin.version() >= shortage.version()) {
        gcVersion = Math.min(gcVersion, pin.version());
      } else {
        loopContext.countEvent(CounterNames.PINS_ENDED_FOR_DISK_SPACE);
        LOGGER.warn(
            "Shard {} ends the pin {}, because the disk of node {} is almost full",
            shardId,
            HexFormat.of().toHexDigits(pin.pinId()),
            shortage.nodeId());
      }
    }
    long minVersion = gcVersion;
    List<SnapshotPin> pins =
        proposedPins.stream().filter(pin -> pin.version() >= minVersion).toList();
    if (pins.size() < proposedPins.size()) {
      logPins(pins);
    }
    return gcVersion;
  }

  private List<SnapshotPin> listLivePins() {
    long elapsedMicros = retentionClock.getElapsedMicros();
    return proposedPins.stream().filter(pin -> pin.isLive(elapsedMicros)).toList();
  }

  /** Ignores a request that was sent before the last change of its pin, except for a reply. */
  void logPin(Request.Pin request, Responder responder) {
    if (!nonces.admitRequest(request.pinId(), request, responder)) {
      return;
    }
    nonces.recordChange(request.pinId());
    long version =
        request.version() == Request.Read.LATEST
            ? attempts.computeVersionCoveringVotes(request.sessionVersion())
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
      bounds.logReportedVersion(version);
      if (pins.size() >= Limits.MAX_PIN_COUNT) {
        pins.retainAll(listLivePins());
      }
      pins.add(
          SnapshotPin.createPin(
              request.pinId(),
              pinnedVersion,
              retentionClock.getElapsedMicros() + request.durationMicros()));
    }
    logPins(pins).runAfterApplied(() -> responder.sendReply(new Reply.PinReply(version)));
  }

  private CommandLog.Batch logPins(List<SnapshotPin> pins) {
    proposedPins = pins;
    return log.appendCommand(new ShardCommand.SetPins(pins));
  }
}
