package io.intervalkv.transport.tls;

import java.security.SecureRandom;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;

/**
 * Gives each connection the latest certificate, although its listener keeps one context. It resumes
 * no session, because a caller that has renewed its certificate would keep the old one.
 */
public final class ReloadingSslContext extends SSLContext {
  public ReloadingSslContext(TlsDirectory tls) {
    super(
        new Delegate(tls),
        tls.loadCredentials().getContext().getProvider(),
        TlsCredentials.PROTOCOL);
  }

  private static final class Delegate extends SSLContextSpi {
    private final TlsDirectory tls;

    Delegate(TlsDirectory tls) {
      this.tls = tls;
    }

    private SSLContext loadContext() {
      return tls.loadCredentials().createContext();
    }

    @Override
    protected void engineInit(
        KeyManager[] keyManagers, TrustManager[] trustManagers, SecureRandom random) {
      throw new UnsupportedOperationException("the TLS directory initializes the context");
    }

    @Override
    protected SSLSocketFactory engineGetSocketFactory() {
      return loadContext().getSocketFactory();
    }

    @Override
    protected SSLServerSocketFactory engineGetServerSocketFactory() {
      return loadContext().getServerSocketFactory();
    }

    @Override
    protected SSLEngine engineCreateSSLEngine() {
      return loadContext().createSSLEngine();
    }

    @Override
    protected SSLEngine engineCreateSSLEngine(String host, int port) {
      return loadContext().createSSLEngine(host, port);
    }

    @Override
    protected SSLSessionContext engineGetServerSessionContext() {
      return loadContext().getServerSessionContext();
    }

    @Override
    protected SSLSessionContext engineGetClientSessionContext() {
      return loadContext().getClientSessionContext();
    }
  }
}
