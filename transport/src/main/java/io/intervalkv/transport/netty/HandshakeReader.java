package io.intervalkv.transport.netty;

import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.transport.netty.WireFormat.ControlType;
import io.intervalkv.transport.tls.TlsIdentity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DuplexChannel;
import io.netty.util.concurrent.Future;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the handshake of an accepted channel, and moves the channel to the loop that reads it. */
@SuppressWarnings("FutureReturnValueIgnored") // Failed operations arrive as channel events.
final class HandshakeReader extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOGGER = LoggerFactory.getLogger(HandshakeReader.class);
  private static final SecureRandom SESSION_ID_SOURCE = new SecureRandom();

  private final DuplexChannel channel;
  private final String peerName;
  private final ListenerContext listener;
  private final BiConsumer<String, String> refusalLog;
  private final boolean isTlsRequired;
  private final Future<?> timer;

  /** Has one spare byte, which detects input that did not wait for the acceptance. */
  private final byte[] input = new byte[WireFormat.HANDSHAKE_BYTES + 1];

  private int inputBytes;
  private boolean isFinished;

  /**
   * @param refusalLog receives the other side's address and the reason
   */
  HandshakeReader(
      DuplexChannel channel, ListenerContext listener, BiConsumer<String, String> refusalLog) {
    this.channel = channel;
    this.peerName = String.valueOf(channel.remoteAddress());
    this.listener = listener;
    this.refusalLog = refusalLog;
    this.isTlsRequired = listener.isTlsRequired();
    this.timer =
        channel
            .eventLoop()
            .schedule(
                this::handleTimeout, WireFormat.HANDSHAKE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf message)
      throws SSLPeerUnverifiedException, CertificateException {
    if (isFinished) {
      return;
    }
    int length = Math.min(message.readableBytes(), input.length - inputBytes);
    message.readBytes(input, inputBytes, length);
    inputBytes += length;
    TlsHandler tlsHandler = context.pipeline().get(TlsHandler.class);
    if (isTlsRequired) {
      if (tlsHandler == null) {
        refuseConnection(
            ControlType.UNAUTHENTICATED,
            "the node requires TLS, but the connection is plaintext; set tls-directory");
        return;
      }
    } else if (TlsDetector.isTlsHandshake(input[0])) {
      refuseConnection(
          ControlType.UNAUTHENTICATED,
          "the connection uses TLS, but the node has no tls-directory");
      return;
    }
    try {
      WireFormat.Negotiation request =
          WireFormat.decodeHandshake(
              new BinaryReader(input, 0, inputBytes), listener.loops().get(0).group.formats);
      if (request != null) {
        moveChannel(request, identifyPeer(tlsHandler));
      }
    } catch (MalformedDataException exception) {
      refuseConnection(ControlType.REFUSED, "invalid handshake: " + exception.getMessage());
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    timer.cancel(false);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    String tlsFailure = isTlsRequired ? TlsHandshaker.describeFailure(error) : null;
    if (tlsFailure == null && error.getCause() instanceof SSLException cause) {
      tlsFailure = WireFormat.sanitizeReason("TLS error: " + cause.getMessage());
    }
    if (tlsFailure == null) {
      LOGGER.debug("The connection from {} failed during its handshake", peerName, error);
    } else if (!isFinished) {
      refusalLog.accept(peerName, tlsFailure);
    }
    isFinished = true;
    context.close();
  }

  private void handleTimeout() {
    String reason = "no handshake within " + WireFormat.HANDSHAKE_TIMEOUT_MILLIS + " ms";
    if (isTlsRequired) {
      // A slow client would conclude from a plaintext reason that this node does not use TLS.
      refusalLog.accept(peerName, reason);
      channel.close();
    } else {
      refuseConnection(ControlType.REFUSED, reason);
    }
  }

  private RequestOrigin identifyPeer(@Nullable TlsHandler tlsHandler)
      throws SSLPeerUnverifiedException, CertificateException {
    long sessionId = SESSION_ID_SOURCE.nextLong();
    if (tlsHandler == null) {
      return RequestOrigin.createUnauthenticated(sessionId);
    }
    TlsIdentity peer = tlsHandler.authenticatePeer(channel);
    return new RequestOrigin(sessionId, peer.principal(), peer.role());
  }

  private void moveChannel(WireFormat.Negotiation request, RequestOrigin origin) {
    String refusal = listener.budget().admitChannel(channel, request.handshake(), origin.role());
    if (refusal != null) {
      refuseConnection(ControlType.REFUSED, refusal);
      return;
    }
    timer.cancel(false);
    NettyEventLoop loop = LoopGroup.selectOwner(listener.loops());
    isFinished = true;
    // This handler stays until the socket replaces it, because a reset can arrive meanwhile.
    Sockets.moveChannel(
        channel,
        loop,
        () -> {
          if (channel.isActive()) {
            channel.pipeline().remove(this);
            new AcceptedSocket(loop, peerName, request.handshake(), origin, listener)
                .acceptChannel(channel, request.version());
          }
        });
  }

  private void refuseConnection(ControlType type, String reason) {
    timer.cancel(false);
    refusalLog.accept(peerName, reason);
    isFinished = true;
    WireFormat.closeGracefully(channel, WireFormat.encodeReason(type, reason));
  }
}
