package io.intervalkv.transport.routing;

import io.intervalkv.protocol.message.Reply;
import java.util.ArrayList;
import java.util.List;

/** Records the results of all requests that use it, in order. */
final class RecordingReplyHandler implements ShardRequester.ReplyHandler {
  final List<Reply> replies = new ArrayList<>();
  final List<String> timeouts = new ArrayList<>();

  @Override
  public void handleReply(Reply reply) {
    replies.add(reply);
  }

  @Override
  public void handleTimeout(String lastError) {
    timeouts.add(lastError);
  }
}
