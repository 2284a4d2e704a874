package io.intervalkv.transport.diagnostics;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;

/**
 * The stages of one request, which travel beside it and its reply. Each process attributes the time
 * since the previous stage on its own monotonic clock. The offset between two clocks is added to
 * the stage of their link in one direction and subtracted in the other, so no clocks must agree.
 *
 * <p>A trace may be lost, and nothing but diagnostics depends on it. Not thread-safe.
 */
public final class Trace implements Encodable {
  /** What a trace covers. A session reports the complete spans to a node, for its metrics. */
  public enum Span {
    REQUEST,
    COMMIT,
    TRANSACTION
  }

  private static final Span[] SPANS = Span.values();
  private static final Stage[] STAGES = Stage.values();

  private final Span span;
  private final long requestId;
  private final StageDurations durations;
  private long stageStartNanos;
  private Stage sendStage = Stage.CLIENT_PASS;
  private long readDelayNanos;

  /** Starts the trace of a request at {@code startNanos}. */
  public Trace(long requestId, long startNanos) {
    this(Span.REQUEST, requestId, new StageDurations());
    this.stageStartNanos = startNanos;
  }

  Trace(Span span, long requestId, StageDurations durations) {
    this.span = span;
    this.requestId = requestId;
    this.durations = durations;
  }

  public Span getSpan() {
    return span;
  }

  public long getRequestId() {
    return requestId;
  }

  public StageDurations getDurations() {
    return durations;
  }

  /** Attributes the time since the end of the previous stage. */
  public void endStage(Stage stage, long nowNanos) {
    if (span == Span.REQUEST) {
      durations.addNanos(stage, nowNanos - stageStartNanos);
      stageStartNanos = nowNanos;
    }
  }

  /** Names the stage that ends with the sender's socket write, and returns this trace. */
  public Trace withSendStage(Stage stage) {
    sendStage = stage;
    return this;
  }

  /**
   * Called by the receiving transport.
   *
   * @param writeDelayNanos from the sender's call to its socket write
   * @param newReadDelayNanos from the receiver's socket read until now
   */
  public void recordTransfer(long writeDelayNanos, long newReadDelayNanos) {
    endStage(sendStage, stageStartNanos + writeDelayNanos);
    readDelayNanos = newReadDelayNanos;
  }

  /** Ends the stage of the link, and then {@code inputStage}, which began with the socket read. */
  public void recordArrival(Stage inputStage, long nowNanos) {
    boolean isProxyLink = inputStage == Stage.PROXY_PASS || sendStage == Stage.PROXY_REPLY;
    endStage(isProxyLink ? Stage.PROXY_LINK : Stage.NETWORK, nowNanos - readDelayNanos);
    endStage(inputStage, nowNanos);
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeEnum(span);
    writer.writeVarLong(requestId);
    durations.encode(writer);
    writer.writeLong(stageStartNanos);
    writer.writeEnum(sendStage);
  }

  public static Trace decode(BinaryReader reader) {
    Trace trace =
        new Trace(reader.readEnum(SPANS), reader.readVarLong(), StageDurations.decode(reader));
    trace.stageStartNanos = reader.readLong();
    trace.sendStage = reader.readEnum(STAGES);
    reader.requireEnd();
    return trace;
  }
}
