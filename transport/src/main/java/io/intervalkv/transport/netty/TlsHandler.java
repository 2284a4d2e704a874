package io.intervalkv.transport.netty;

import io.intervalkv.transport.tls.Certificates;
import io.intervalkv.transport.tls.TlsCredentials;
import io.intervalkv.transport.tls.TlsIdentity;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;

/** The TLS layer of either end of a connection, which never outlasts the other side's chain. */
@SuppressWarnings("FutureReturnValueIgnored") // The cancellation of a timer cannot fail.
final class TlsHandler extends SslHandler {
  /** Frames carry their sizes, so a lost close_notify alert cannot hide a truncation. */
  private static final long CLOSE_NOTIFY_TIMEOUT_MILLIS = 100;

  /**
   * Old connections end at random times of this period before the expiry. Certificates that were
   * issued together and renewed in time would otherwise make all their holders reconnect at once.
   */
  private static final long EXPIRY_JITTER_MILLIS = TimeUnit.HOURS.toMillis(1);

  private final TlsCredentials credentials;

  TlsHandler(TlsCredentials credentials, boolean isClient) {
    super(credentials.createEngine(isClient));
    this.credentials = credentials;
    // The callers' timers also cover the steps before and after this handshake.
    setHandshakeTimeoutMillis(0);
    setCloseNotifyFlushTimeoutMillis(CLOSE_NOTIFY_TIMEOUT_MILLIS);
  }

  /**
   * Returns the identity of the other side, and makes {@code channel} fail by the expiry of its
   * chain. Called once, after the handshake.
   */
  TlsIdentity authenticatePeer(Channel channel)
      throws SSLPeerUnverifiedException, CertificateException {
    TlsIdentity peer = credentials.authenticatePeer(engine().getSession());
    long delayMillis = Duration.between(Instant.now(), peer.getExpiry()).toMillis();
    if (delayMillis > 2 * EXPIRY_JITTER_MILLIS) {
      delayMillis -= ThreadLocalRandom.current().nextLong(EXPIRY_JITTER_MILLIS);
    }
    Future<?> timer =
        channel
            .eventLoop()
            .schedule(() -> failChannel(channel, peer), delayMillis, TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(ignored -> timer.cancel(false));
    return peer;
  }

  private static void failChannel(Channel channel, TlsIdentity peer) {
    String reason =
        "the connection has ended, because %s expires at %s"
            .formatted(
                Certificates.describeSubject(peer.firstExpiringCertificate()), peer.getExpiry());
    channel.pipeline().fireExceptionCaught(new SSLException(WireFormat.sanitizeReason(reason)));
  }
}
