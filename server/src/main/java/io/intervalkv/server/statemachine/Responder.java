package io.intervalkv.server.statemachine;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RestoreRecord;
import io.intervalkv.transport.diagnostics.Blocker;
import io.intervalkv.transport.diagnostics.Phase;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers one request. */
public interface Responder {
  /** Sends the reply. Called at most once, and never for a request that has no reply. */
  void sendReply(Reply reply);

  /**
   * Like {@link #sendReply}. {@code encoder} writes the encoding of a reply, and is valid only
   * during this call.
   */
  default void sendEncodedReply(Encodable encoder) {
    int formatVersion = FormatRange.SUPPORTED.maxVersion();
    sendReply(Reply.decode(new BinaryReader(encoder.encodeToBytes(formatVersion), formatVersion)));
  }

  /**
   * Runs {@code lookup} once the loop has memory for {@code valueBytes} in the reply, which may be
   * at once. A second call replaces the first reservation. If the request is refused or redirected
   * instead, {@code lookup} never runs.
   */
  default void reserveValueBytes(int valueBytes, Runnable lookup) {
    lookup.run();
  }

  /** Like {@link #reserveValueBytes}, for a page of rows. */
  default void reservePage(Runnable lookup) {
    lookup.run();
  }

  /** Answers a {@link Request.Reserve} once the loop has the capacity for its prepare. */
  default void reservePrepare() {
    sendReply(new Reply.ReadReply(List.of()));
  }

  /** Returns null unless a live connection to this loop has reserved a prepare of {@code id}. */
  default @Nullable PrepareUpload findUpload(AttemptId id) {
    return null;
  }

  /**
   * Reports that the request waits for an overdue decision, and so is no load on the loop.
   *
   * @return false if the loop has too many such requests. This one must then be refused.
   */
  default boolean tryMarkBlocked() {
    return true;
  }

  /**
   * Reports that the request waits for a leader, which is no delay of the loop's log.
   *
   * @return false as for {@link #tryMarkBlocked}
   */
  default boolean tryMarkLeaderless() {
    return true;
  }

  /**
   * Reports that the request is in the queue of an intent, and so is no load on the loop or its
   * log. That lasts until the end of {@link Phase#INTENT_WAIT}.
   */
  default void startIntentWait() {}

  /** Attributes the time since the previous call, or since the arrival, for the slow log. */
  default void endPhase(Phase phase, @Nullable Blocker blocker) {}

  /**
   * Loads into the CPU cache the memory of this request that a reply will use, without branching on
   * it. Changes nothing, and returns a sum of the loaded fields, which keeps the loads in the code.
   */
  default long prefetchReply() {
    return getConnectionId() + getRestoreRunId();
  }

  /** Returns a positive number that identifies the request's connection within the event loop. */
  long getConnectionId();

  /** Returns the epoch of the cluster map that the sender routed with. */
  long getMapEpoch();

  /** Returns the {@link RestoreRecord#runId} of the sender. */
  default long getRestoreRunId() {
    return RestoreRecord.NO_RUN_ID;
  }
}
