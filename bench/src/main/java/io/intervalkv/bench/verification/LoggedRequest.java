package io.intervalkv.bench.verification;

import io.intervalkv.bench.workload.Booking;
import io.intervalkv.bench.workload.ReservationRequest;
import io.intervalkv.bench.workload.ShipmentId;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import java.util.List;

/**
 * What a client knows about the last attempt of one request. A later entry for the same request
 * replaces an {@link Outcome#UNKNOWN} entry.
 *
 * @param sessionIndex the session among those of the client process
 * @param commitVersion 0 unless the outcome is {@link Outcome#COMMITTED}
 * @param transactionId empty unless the outcome is, or an earlier entry of the attempt was, {@link
 *     Outcome#UNKNOWN}
 * @param startNanos {@link System#nanoTime} before the first attempt began
 * @param endNanos {@link System#nanoTime} after the last attempt ended
 * @param reads the resources, unless they are counters, in the booking's order, then the shipment
 *     of a release; empty if the attempt read nothing, or if the history is not recorded
 */
public record LoggedRequest(
    ReservationRequest request,
    int sessionIndex,
    Outcome outcome,
    long commitVersion,
    String transactionId,
    long startNanos,
    long endNanos,
    List<ObservedRead> reads)
    implements Encodable {
  /** Whether the writes were applied. */
  public enum Outcome {
    COMMITTED,
    NOT_COMMITTED,
    /** The commit call timed out, or had not returned when the entry was written. */
    UNKNOWN,
    /** A key that must exist was read as absent, so nothing was written. */
    MISSING_KEY
  }

  /**
   * One key as the application saw it.
   *
   * @param capacity the remaining capacity of a resource; 0 for a shipment
   */
  public record ObservedRead(long writeVersion, int capacity) implements Encodable {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeLong(writeVersion);
      writer.writeInt(capacity);
    }
  }

  /** Returns an id that is unique among the sessions of all client processes. */
  long getSessionId() {
    return ((long) sessionIndex << Integer.SIZE) | request.booking().shipmentId().clientIndex();
  }

  LoggedRequest shiftTimes(long offsetNanos) {
    return new LoggedRequest(
        request,
        sessionIndex,
        outcome,
        commitVersion,
        transactionId,
        startNanos + offsetNanos,
        endNanos + offsetNanos,
        reads);
  }

  @Override
  public void encode(BinaryWriter writer) {
    Booking booking = request.booking();
    writer.writeVarLong(booking.shipmentId().clientIndex());
    writer.writeVarLong(booking.shipmentId().sequence());
    writer.writeIntArray(booking.resourceIndexes());
    writer.writeVarLong(booking.takenMask());
    writer.writeVarLong(booking.releaseDelayNanos());
    writer.writeBoolean(request.isRelease());
    writer.writeVarLong(sessionIndex);
    writer.writeEnum(outcome);
    writer.writeLong(commitVersion);
    writer.writeString(transactionId);
    writer.writeLong(startNanos);
    writer.writeLong(endNanos);
    writer.writeList(reads);
  }

  static LoggedRequest decode(BinaryReader reader) {
    Booking booking =
        new Booking(
            new ShipmentId(reader.readVarInt(), reader.readVarInt()),
            reader.readIntArray(),
            reader.readVarInt(),
            reader.readVarLong());
    return new LoggedRequest(
        new ReservationRequest(booking, reader.readBoolean()),
        reader.readVarInt(),
        reader.readEnum(Outcome.values()),
        reader.readLong(),
        reader.readString(),
        reader.readLong(),
        reader.readLong(),
        reader.readList(input -> new ObservedRead(input.readLong(), input.readInt())));
  }
}
