package io.intervalkv.transport.netty;

import io.intervalkv.protocol.cluster.NodeAddress;
import java.io.IOException;
import java.net.BindException;
import java.net.ConnectException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;

/** Protects the path of a Unix domain socket, which Netty deletes before it binds it. */
final class SocketFiles {
  /** {@code S_IFMT}. */
  private static final int FILE_TYPE_MASK = 0xF000;

  /** {@code S_IFSOCK}. */
  private static final int SOCKET_FILE_TYPE = 0xC000;

  private SocketFiles() {}

  /** Throws unless the path of {@code address} is absent, or is a socket without a listener. */
  static void checkUnused(NodeAddress address) throws BindException {
    Path path = Path.of(address.host());
    try {
      if (!Files.isDirectory(path.resolveSibling("."))) {
        throw new IOException("the directory does not exist");
      }
      if (!Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
        return;
      }
      int mode = (Integer) Files.getAttribute(path, "unix:mode", LinkOption.NOFOLLOW_LINKS);
      if ((mode & FILE_TYPE_MASK) != SOCKET_FILE_TYPE) {
        throw new IOException("the file exists and is not a socket");
      }
      if (hasListener(path)) {
        throw new IOException("the socket is in use");
      }
    } catch (IOException exception) {
      BindException failure =
          new BindException("cannot listen on " + address + ": " + exception.getMessage());
      failure.initCause(exception);
      throw failure;
    }
  }

  private static boolean hasListener(Path path) throws IOException {
    try (SocketChannel channel = SocketChannel.open(StandardProtocolFamily.UNIX)) {
      // A blocking call would wait for a paused listener whose backlog is full.
      channel.configureBlocking(false);
      channel.connect(UnixDomainSocketAddress.of(path));
      return true;
    } catch (ConnectException refusal) {
      return false;
    }
  }
}
