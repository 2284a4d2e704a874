package io.intervalkv.gateway;

import io.intervalkv.gateway.v1.Rows;
import io.intervalkv.protocol.Limits;

/**
 * The bytes that one attempt, or one request of a snapshot transaction, holds in its call's
 * account. The methods that charge bytes throw if that exceeds a limit.
 */
final class AttemptMemory {
  /** Leaves room for the id and the token. */
  private static final int MAX_ROWS_BYTES = GatewaySettings.MAX_MESSAGE_BYTES - 1024;

  /** The client reads keys again to find a common version, also those of earlier reads. */
  private static final long MAX_READ_COUNT_PER_KEY = 3;

  static final int FIELD_OVERHEAD_BYTES = 48;

  private final CallBudget.Account account;
  private long retainedBytes;

  /** The part of {@code retainedBytes} that belongs to the read in progress. */
  private long replyBytes;

  private long earlierRowBytes;

  AttemptMemory(CallBudget.Account account) {
    this.account = account;
  }

  /** Takes over the bytes that were charged when a request arrived, and charges its objects. */
  void retainRequest(int sizeBytes, int fieldCount) {
    retainedBytes += (long) sizeBytes + CallBudget.OBJECT_OVERHEAD_BYTES;
    chargeBytes((long) fieldCount * FIELD_OVERHEAD_BYTES);
  }

  void chargeReply(long sizeBytes) {
    replyBytes += sizeBytes;
    Limits.checkLimit(
        "size in bytes of the values of one read",
        replyBytes,
        MAX_READ_COUNT_PER_KEY * (GatewaySettings.MAX_MESSAGE_BYTES + earlierRowBytes));
    chargeBytes(sizeBytes);
  }

  /** Replaces the charges for the replies of a read with that for its result. */
  void chargeRows(Rows rows) {
    // The serialized size is an int, which overflows if a large value repeats.
    long dataBytes = rows.getRowsList().stream().mapToLong(row -> row.getData().size()).sum();
    long sizeBytes = dataBytes > MAX_ROWS_BYTES ? dataBytes : rows.getSerializedSize();
    Limits.checkLimit("response size in bytes", sizeBytes, MAX_ROWS_BYTES);
    chargeBytes(
        sizeBytes + (long) rows.getRowsCount() * CallBudget.OBJECT_OVERHEAD_BYTES - replyBytes);
    earlierRowBytes += sizeBytes;
    replyBytes = 0;
  }

  void releaseBytes() {
    account.releaseBytes(retainedBytes);
    retainedBytes = 0;
    earlierRowBytes = 0;
    replyBytes = 0;
  }

  private void chargeBytes(long sizeBytes) {
    retainedBytes += sizeBytes;
    account.chargeBytes(sizeBytes);
    account.checkAdmitted();
  }
}
