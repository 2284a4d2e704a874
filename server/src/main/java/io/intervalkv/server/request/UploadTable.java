package io.intervalkv.server.request;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.server.statemachine.PrepareUpload;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The announced uploads of one loop. Its shards share an entry, because they share the connection.
 * Losing an entry is safe: recovery may then abort the attempt.
 */
final class UploadTable {
  private static final int MAX_UPLOAD_COUNT = 4096;

  /** Shards reject an older id. */
  private static final long MAX_DURATION_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** A reservation has about 3/4 or more of its commit's timeout. */
  private static final int TIMEOUT_FACTOR = 2;

  private record Upload(ClientConnection connection, long startNanos, long endNanos)
      implements PrepareUpload {
    @Override
    public boolean isObservable() {
      return connection.getFormatVersion() >= FormatRange.VERSION_7;
    }

    @Override
    public long getConnectionId() {
      return connection.getConnectionId();
    }

    @Override
    public long getProgressNanos() {
      return Math.clamp(connection.getProgressNanos(), startNanos, endNanos);
    }
  }

  private final EventLoop loop;
  private final SequencedMap<AttemptId, Upload> uploads = new LinkedHashMap<>();

  UploadTable(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * A repeated {@code reservation} on the same connection has no effect, unless a follower has
   * relayed it. That passes no progress on, so its {@code sizeBytes} count at an assumed rate.
   */
  void addUpload(AttemptId id, int sizeBytes, InboundRequest reservation) {
    long nowNanos = loop.getMonotonicNanos();
    long startNanos = nowNanos;
    Upload previous = uploads.get(id);
    if (reservation.isForwarded()) {
      startNanos += sizeBytes * PrepareUpload.UNOBSERVED_NANOS_PER_BYTE;
      startNanos = previous == null ? startNanos : Math.max(startNanos, previous.startNanos);
    } else if (previous != null && previous.getConnectionId() == reservation.getConnectionId()) {
      return;
    }
    while (uploads.size() >= MAX_UPLOAD_COUNT
        || (!uploads.isEmpty() && uploads.firstEntry().getValue().endNanos < nowNanos)) {
      uploads.pollFirstEntry();
    }
    long timeoutNanos = TimeUnit.MICROSECONDS.toNanos(reservation.getFrame().timeoutMicros());
    long durationNanos =
        TIMEOUT_FACTOR * Math.clamp(timeoutNanos, 0, MAX_DURATION_NANOS / TIMEOUT_FACTOR);
    uploads.put(
        id, new Upload(reservation.getConnection(), startNanos, startNanos + durationNanos));
  }

  @Nullable PrepareUpload findUpload(AttemptId id) {
    return uploads.isEmpty() ? null : uploads.get(id);
  }

  void removeUpload(AttemptId id) {
    if (!uploads.isEmpty()) {
      uploads.remove(id);
    }
  }

  void removeUploads(long connectionId) {
    uploads.values().removeIf(upload -> upload.getConnectionId() == connectionId);
  }
}
