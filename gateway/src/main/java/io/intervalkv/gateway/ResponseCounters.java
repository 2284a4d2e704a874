package io.intervalkv.gateway;

import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.intervalkv.gateway.v1.TransactResponse;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Counts the responses of all {@code Transact} streams, by their result or their error code. */
final class ResponseCounters implements ServerInterceptor {
  private final Map<Enum<?>, LongAdder> countsByResult = new ConcurrentHashMap<>();

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return next.startCall(
        new SimpleForwardingServerCall<>(call) {
          @Override
          public void sendMessage(R message) {
            if (message instanceof TransactResponse response) {
              Enum<?> result =
                  response.hasError() ? response.getError().getCode() : response.getResultCase();
              countsByResult.computeIfAbsent(result, _ -> new LongAdder()).increment();
            }
            super.sendMessage(message);
          }
        },
        headers);
  }

  /** The names are those of gateway.proto, in lower case. */
  Map<String, Long> getCounts() {
    Map<String, Long> counts = new TreeMap<>();
    countsByResult.forEach(
        (result, count) -> counts.put(result.name().toLowerCase(Locale.ROOT), count.sum()));
    return counts;
  }
}
