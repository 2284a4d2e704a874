package io.intervalkv.transport.netty;

import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.transport.tls.TlsCredentials;
import io.intervalkv.transport.tls.TlsDirectory;
import io.intervalkv.transport.tls.TlsIdentity;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DuplexChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.Future;
import java.net.SocketAddress;
import java.nio.channels.ClosedChannelException;
import java.security.cert.CertificateException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * The thread that runs the TLS handshakes of one event loop. A handshake takes milliseconds of CPU,
 * and the first one far more, which would delay heartbeats. A channel moves to its event loop after
 * the handshake. See journal/tls.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failed operations arrive as channel events.
final class TlsHandshaker {
  /** The JDK reports the type of an alert only in the message. */
  private static final Pattern CERTIFICATE_ALERT =
      Pattern.compile("Received fatal alert: (\\w*certificate|unknown_ca)");

  private final TlsDirectory directory;
  private final SingleThreadIoEventLoop ioLoop;
  private final HandshakeQueue queue;

  TlsHandshaker(String threadName, TlsDirectory directory, boolean usesEpoll) {
    this.directory = directory;
    this.ioLoop =
        new DrainingIoLoop(
            threadName,
            /* isDaemon= */ true,
            usesEpoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    this.queue = new HandshakeQueue(ioLoop);
  }

  AccessRole getRole() {
    return directory.getRole();
  }

  /** Runs {@code handler} on this thread for the unregistered {@code channel}. */
  void registerChannel(DuplexChannel channel, ChannelHandler handler) {
    if (channel instanceof SocketChannel tcp) {
      tcp.config().setTcpNoDelay(true);
    }
    channel.pipeline().addLast(handler);
    ioLoop.register(channel);
  }

  /** See {@link HandshakeQueue#addHandshake}. Must be called on this thread. */
  void queueHandshake(Channel channel, Runnable starter) {
    queue.addHandshake(channel, starter);
  }

  /** Reads the disk, so it must be called on this thread. */
  SslHandler createServerHandler() {
    return new TlsHandler(directory.loadCredentials(), /* isClient= */ false);
  }

  /**
   * Connects the unregistered {@code channel}. Then, on {@code loop}, it either fails {@code
   * socket}, or runs {@code completion} with the channel registered there.
   */
  void connectChannel(
      DuplexChannel channel,
      SocketAddress address,
      NettyEventLoop loop,
      OpenedSocket socket,
      Consumer<TlsIdentity> completion) {
    registerChannel(
        channel,
        new ChannelInitializer<DuplexChannel>() {
          @Override
          protected void initChannel(DuplexChannel registered) {
            new OutboundHandshake(channel, loop, socket, completion).startConnecting(address);
          }
        });
  }

  /** Closes the channels that have not moved yet, and stops the thread. */
  void close(Runnable terminationListener) {
    ioLoop
        .shutdownGracefully(0, 0, TimeUnit.SECONDS)
        .addListener(ignored -> terminationListener.run());
  }

  boolean isTerminated() {
    return ioLoop.isTerminated();
  }

  /**
   * Returns why the authentication failed, or null if a retry may succeed, as after a close during
   * the handshake.
   */
  static @Nullable String describeFailure(Throwable error) {
    String reason = null;
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      String message = WireFormat.sanitizeReason(String.valueOf(cause.getMessage()));
      if (cause instanceof CertificateException) {
        return message;
      } else if (cause instanceof NotSslRecordException) {
        return "the other side does not use TLS";
      } else if (cause instanceof SSLException && CERTIFICATE_ALERT.matcher(message).find()) {
        reason =
            "the other side rejected the local certificate, whose authority may be missing from its ca.crt: "
                + message;
      }
    }
    return reason;
  }

  private final class OutboundHandshake extends ChannelInboundHandlerAdapter {
    private final DuplexChannel channel;
    private final NettyEventLoop loop;
    private final OpenedSocket socket;
    private final Consumer<TlsIdentity> completion;
    private Future<?> timer;

    OutboundHandshake(
        DuplexChannel channel,
        NettyEventLoop loop,
        OpenedSocket socket,
        Consumer<TlsIdentity> completion) {
      this.channel = channel;
      this.loop = loop;
      this.socket = socket;
      this.completion = completion;
      this.timer = scheduleClose(channel);
    }

    private Future<?> scheduleClose(DuplexChannel target) {
      return ioLoop.schedule(
          () -> target.close(), WireFormat.HANDSHAKE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    void startConnecting(SocketAddress address) {
      TlsCredentials credentials = directory.loadCredentials();
      try {
        credentials.getIdentity().checkValidity();
      } catch (CertificateException exception) {
        failConnection(exception);
        return;
      }
      channel.pipeline().addLast(new TlsHandler(credentials, /* isClient= */ true), this);
      channel
          .connect(address)
          .addListener(
              result -> {
                if (!result.isSuccess()) {
                  failConnection(result.cause());
                } else if (timer.cancel(false)) {
                  timer = scheduleClose(channel);
                  loop.execute(socket::restartHandshakeTimer);
                }
              });
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (!(event instanceof SslHandshakeCompletionEvent result)) {
        return;
      }
      if (!result.isSuccess()) {
        failConnection(result.cause());
        return;
      }
      TlsIdentity peer;
      try {
        peer = context.pipeline().get(TlsHandler.class).authenticatePeer(channel);
      } catch (SSLPeerUnverifiedException | CertificateException exception) {
        failConnection(exception);
        return;
      }
      timer.cancel(false);
      // This handler stays until then, because a TLS 1.3 server rejects a certificate only now.
      Sockets.moveChannel(
          channel,
          loop,
          () -> {
            if (channel.isActive()) {
              channel.pipeline().remove(this);
              completion.accept(peer);
            } else {
              socket.failWithReason("connection closed by the other side");
            }
          });
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      failConnection(error);
    }

    private void failConnection(Throwable error) {
      timer.cancel(false);
      loop.execute(
          () -> {
            if (error instanceof ClosedChannelException) {
              socket.failWithReason("connection closed during the TLS handshake");
            } else {
              socket.failWithError(error);
            }
          });
      channel.close();
    }
  }
}
