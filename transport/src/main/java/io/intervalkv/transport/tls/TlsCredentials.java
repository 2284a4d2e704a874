package io.intervalkv.transport.tls;

import io.intervalkv.protocol.cluster.AccessRole;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManager;

/** The validated content of a TLS directory at one time. Immutable. */
public final class TlsCredentials {
  /** The only version that any listener or client accepts. */
  public static final String PROTOCOL = "TLSv1.3";

  /** What the JDK passes to a trust manager in TLS 1.3, whose cipher suites name no key type. */
  private static final String AUTHENTICATION_TYPE = "UNKNOWN";

  private static final String ALTERNATIVE_NAMES_OID = "2.5.29.17";

  private final X509Certificate[] chain;
  private final TlsIdentity identity;
  private final RoleTrustManager trustManager;
  private final KeyManager keyManager;
  private final SSLContext context;

  private TlsCredentials(Path directory) throws GeneralSecurityException, IOException {
    trustManager =
        new RoleTrustManager(
            PemFiles.readCertificates(directory.resolve(PemFiles.AUTHORITIES_FILE_NAME)));
    chain =
        PemFiles.readCertificates(directory.resolve(PemFiles.CERTIFICATE_FILE_NAME))
            .toArray(X509Certificate[]::new);
    keyManager =
        new SingleKeyManager(
            chain, PemFiles.readPrivateKey(directory.resolve(PemFiles.KEY_FILE_NAME), chain[0]));
    trustManager.checkClientTrusted(chain, AUTHENTICATION_TYPE);
    identity = trustManager.identifyHolder(List.of(chain));
    if (identity.role() == AccessRole.NODE || identity.role() == AccessRole.PROXY) {
      trustManager.checkServerUsage(chain, AUTHENTICATION_TYPE);
    }
    context = createContext();
  }

  /** Returns a context that can resume no session of another one. */
  SSLContext createContext() {
    try {
      SSLContext newContext = SSLContext.getInstance(PROTOCOL);
      newContext.init(new KeyManager[] {keyManager}, new TrustManager[] {trustManager}, null);
      return newContext;
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the JDK does not support " + PROTOCOL, exception);
    }
  }

  /**
   * Reads the files that {@link PemFiles} names.
   *
   * @throws IllegalArgumentException if a file is unreadable, or the other side of a connection
   *     with the same authorities would refuse the certificate
   */
  public static TlsCredentials readDirectory(Path directory) {
    try {
      return new TlsCredentials(directory);
    } catch (GeneralSecurityException | IOException exception) {
      throw new IllegalArgumentException(
          directory.resolve(PemFiles.CERTIFICATE_FILE_NAME) + ": " + exception.getMessage(),
          exception);
    }
  }

  /** Returns an engine for TLS 1.3 that authenticates both sides. */
  public SSLEngine createEngine(boolean isClient) {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(isClient);
    engine.setNeedClientAuth(true);
    engine.setEnabledProtocols(new String[] {PROTOCOL});
    return engine;
  }

  /**
   * Validates the other side's chain now. Every listener must call this: a resumed session skips
   * the trust manager, and so can outlast its certificates.
   */
  public TlsIdentity authenticatePeer(SSLSession session)
      throws SSLPeerUnverifiedException, CertificateException {
    return trustManager.identifyHolder(
        Stream.of(session.getPeerCertificates()).map(X509Certificate.class::cast).toList());
  }

  /** Throws an {@link IllegalArgumentException} if the callers of a gateway would refuse it. */
  public void checkGatewayListener() {
    if (chain[0].getExtensionValue(ALTERNATIVE_NAMES_OID) == null) {
      throw new IllegalArgumentException(
          Certificates.describeSubject(chain[0])
              + " has no host name, which callers of the gateway verify; issue it with --host, or start the gateway with --plaintext-listener");
    }
    try {
      trustManager.checkServerUsage(chain, AUTHENTICATION_TYPE);
    } catch (CertificateException exception) {
      throw new IllegalArgumentException(exception.getMessage(), exception);
    }
  }

  public X509Certificate getCertificate() {
    return chain[0];
  }

  public TlsIdentity getIdentity() {
    return identity;
  }

  /** A listener must itself select {@link #PROTOCOL}, and request a client certificate. */
  public SSLContext getContext() {
    return context;
  }

  public TrustManager getTrustManager() {
    return trustManager;
  }
}
