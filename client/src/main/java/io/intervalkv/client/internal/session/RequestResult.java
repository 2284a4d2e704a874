package io.intervalkv.client.internal.session;

import io.intervalkv.protocol.message.Reply;
import io.intervalkv.transport.routing.ShardRequester.ReplyHandler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The result of one of several concurrent requests.
 *
 * @param reply null after a timeout, whose cause is {@code lastError}
 */
public record RequestResult<T>(T target, @Nullable Reply reply, String lastError) {
  /**
   * Calls {@code sender} for each target, and {@code handler} with all results in their order of
   * arrival.
   */
  public static <T> void collectResults(
      Collection<T> targets,
      BiConsumer<T, ReplyHandler> sender,
      Consumer<List<RequestResult<T>>> handler) {
    List<RequestResult<T>> results = new ArrayList<>(targets.size());
    Consumer<RequestResult<T>> collector =
        result -> {
          results.add(result);
          if (results.size() == targets.size()) {
            handler.accept(results);
          }
        };
    for (T target : targets) {
      sender.accept(
          target,
          ReplyHandler.of(
              reply -> collector.accept(new RequestResult<>(target, reply, "")),
              error -> collector.accept(new RequestResult<>(target, null, error))));
    }
    if (targets.isEmpty()) {
      handler.accept(results);
    }
  }

  /** Describes a result that is not the expected reply. */
  public String describeFailure() {
    return reply == null ? lastError : Replies.describeUnexpected(reply);
  }
}
