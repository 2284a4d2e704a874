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
}
