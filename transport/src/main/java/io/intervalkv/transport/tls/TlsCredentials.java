package io.intervalkv.transport.tls;

import io.intervalkv.protocol.cluster.AccessRole;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;

/** The validated content of a TLS directory at one time. Immutable. */
public final class TlsCredentials {
  private final X509Certificate certificate;
  private final AccessRole role;
  private final KeyManager keyManager;
  private final RoleTrustManager trustManager;
  private final SSLContext context;

  private TlsCredentials(Path directory) throws GeneralSecurityException, IOException {
    trustManager =
        new RoleTrustManager(
            PemFiles.readCertificates(directory.resolve(PemFiles.AUTHORITIES_FILE_NAME)));
    X509Certificate[] chain =
        PemFiles.readCertificates(directory.resolve(PemFiles.CERTIFICATE_FILE_NAME))
            .toArray(X509Certificate[]::new);
    certificate = chain[0];
    keyManager =
        new SingleKeyManager(
            chain, PemFiles.readPrivateKey(directory.resolve(PemFiles.KEY_FILE_NAME), certificate));
    trustManager.checkClientTrusted(chain, certificate.getPublicKey().getAlgorithm());
    role = Certificates.getRole(certificate);
    context = SSLContext.getInstance("TLSv1.3");
    context.init(new KeyManager[] {keyManager}, new TrustManager[] {trustManager}, null);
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
    engine.setEnabledProtocols(new String[] {"TLSv1.3"});
    return engine;
  }

  public X509Certificate getCertificate() {
    return certificate;
  }

  public AccessRole getRole() {
    return role;
  }

  /** A listener that uses this context must require a client certificate itself. */
  public SSLContext getContext() {
    return context;
  }

  public KeyManager getKeyManager() {
    return keyManager;
  }

  public TrustManager getTrustManager() {
    return trustManager;
  }
}
