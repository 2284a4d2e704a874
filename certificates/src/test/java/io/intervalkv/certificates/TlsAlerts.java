package io.intervalkv.certificates;

import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketException;
import javax.net.ssl.SSLContext;

/** Shows why a server ends a TLS 1.3 handshake. */
public final class TlsAlerts {
  private static final int READ_TIMEOUT_MILLIS = 30_000;

  private TlsAlerts() {}

  /** Connects with {@code context}, which may resume a session, and throws the server's alert. */
  public static void receiveAlert(SSLContext context, String host, int port) throws IOException {
    try (Socket socket = new WriteTolerantSocket(host, port);
        Socket tlsSocket = context.getSocketFactory().createSocket(socket, host, port, true)) {
      tlsSocket.setSoTimeout(READ_TIMEOUT_MILLIS);
      int _ = tlsSocket.getInputStream().read();
    }
  }

  /** The server can close the connection before the client has written its last records. */
  private static final class WriteTolerantSocket extends Socket {
    WriteTolerantSocket(String host, int port) throws IOException {
      super(host, port);
    }

    @Override
    public OutputStream getOutputStream() throws IOException {
      OutputStream output = super.getOutputStream();
      return new OutputStream() {
        @Override
        public void write(int value) throws IOException {
          write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          try {
            output.write(bytes, offset, length);
          } catch (SocketException _) {
            // The next read reports the alert, or else the closed connection.
          }
        }
      };
    }
  }
}
