package io.intervalkv.gateway;

import io.grpc.StatusRuntimeException;
import io.intervalkv.protocol.PrintableText;
import io.intervalkv.protocol.runtime.TokenBucket;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the stack traces that gRPC logs for the behavior of a caller: with nothing for a
 * cancellation, and otherwise with at most one line a second.
 */
final class TransportLogFilter {
  /** The JDK references loggers weakly, and would drop their filters with them. */
  private static final List<Logger> GRPC_LOGGERS =
      List.of(
          Logger.getLogger("io.grpc.netty.NettyServerHandler"),
          Logger.getLogger("io.grpc.netty.NettyServerStream"),
          Logger.getLogger("io.grpc.netty.NettyServerTransport.connections"));

  private static final TokenBucket LINE_BUCKET = new TokenBucket(Duration.ofSeconds(1), 1);

  private TransportLogFilter() {}

  static void installFilter() {
    GRPC_LOGGERS.forEach(logger -> logger.setFilter(TransportLogFilter::filterRecord));
  }

  /** Returns whether gRPC logs {@code record} itself. */
  private static boolean filterRecord(LogRecord record) {
    Throwable error = record.getThrown();
    switch (error) {
      case Http2Exception exception when exception.error() == Http2Error.STREAM_CLOSED -> {}
      case Http2Exception _, DecoderException _, IOException _, StatusRuntimeException _ ->
          logError(error);
      case null, default -> {
        return true;
      }
    }
    return false;
  }

  private static synchronized void logError(Throwable error) {
    if (LINE_BUCKET.tryAcquireToken(System.nanoTime())) {
      LoggerFactory.getLogger(GatewayServer.class)
          .warn(
              "A stream or a connection of a caller has failed: {}",
              PrintableText.quoteBytes(error.toString().getBytes(StandardCharsets.UTF_8)));
    }
  }
}
