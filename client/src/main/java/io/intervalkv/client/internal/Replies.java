package io.intervalkv.client.internal;

import io.intervalkv.protocol.message.Reply;

/** Describes replies in error messages. */
final class Replies {
  private Replies() {}

  /** Describes a reply that is not the expected result, without any value that it holds. */
  static String describeUnexpected(Reply reply) {
    return reply instanceof Reply.Failure failure
        ? failure.code() + " (" + failure.message() + ")"
        : "unexpected " + reply.getClass().getSimpleName();
  }

  /** Returns the size of the values and scanned keys in {@code reply}. */
  static long computeRowBytes(Reply reply) {
    if (reply instanceof Reply.ReadReply read) {
      return read.results().stream()
          .mapToLong(result -> result.value() == null ? 0 : result.value().length)
          .sum();
    }
    return reply instanceof Reply.ScanReply page
        ? page.rows().stream().mapToLong(row -> row.key().getSizeBytes() + row.value().length).sum()
        : 0;
  }
}
