package io.intervalkv.transport.tls;

import io.intervalkv.protocol.cluster.AccessRole;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertPath;
import java.security.cert.CertPathBuilder;
import java.security.cert.CertStore;
import java.security.cert.CertificateException;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * Adds roles, the validity of the authority and precise messages to the JDK's path validation. The
 * role of a server replaces the check of its host name: every node is trusted with all data.
 */
final class RoleTrustManager implements X509TrustManager {
  private static final Comparator<X509Certificate> EXPIRY_ORDER =
      Comparator.comparing(Certificates::getExpiry);

  private final List<X509Certificate> authorities;
  private final X509TrustManager pathValidator;

  RoleTrustManager(List<X509Certificate> authorities) throws GeneralSecurityException, IOException {
    this.authorities = authorities;
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    for (X509Certificate authority : authorities) {
      store.setCertificateEntry("authority-" + store.size(), authority);
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    pathValidator = (X509TrustManager) factory.getTrustManagers()[0];
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    try {
      pathValidator.checkClientTrusted(chain, authType);
    } catch (CertificateException exception) {
      throw describePathError(List.of(chain), exception);
    }
    identifyHolder(List.of(chain));
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkServerUsage(chain, authType);
    AccessRole role = identifyHolder(List.of(chain)).role();
    if (role != AccessRole.NODE && role != AccessRole.PROXY) {
      throw new CertificateException(
          "%s has the role %s; expected node or proxy"
              .formatted(Certificates.describeSubject(chain[0]), role));
    }
  }

  /** Validates the path and the key usages of a server, whatever its role. */
  void checkServerUsage(X509Certificate[] chain, String authType) throws CertificateException {
    try {
      pathValidator.checkServerTrusted(chain, authType);
    } catch (CertificateException exception) {
      throw describePathError(List.of(chain), exception);
    }
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return pathValidator.getAcceptedIssuers();
  }

  /**
   * Finds the path from {@code chain} to an authority that is valid now and stays so the longest.
   * The JDK ignores the dates of an authority, and does not report the path of a handshake.
   */
  TlsIdentity identifyHolder(List<X509Certificate> chain) throws CertificateException {
    List<X509Certificate> firstExpiringByPath = new ArrayList<>();
    GeneralSecurityException lastError = null;
    for (X509Certificate authority : authorities) {
      try {
        firstExpiringByPath.add(Collections.min(buildPath(chain, authority), EXPIRY_ORDER));
      } catch (GeneralSecurityException exception) {
        lastError = exception;
      }
    }
    if (firstExpiringByPath.isEmpty()) {
      throw describePathError(chain, Objects.requireNonNull(lastError));
    }
    return new TlsIdentity(
        Certificates.getName(chain.get(0)),
        Certificates.getRole(chain.get(0)),
        Collections.max(firstExpiringByPath, EXPIRY_ORDER));
  }

  /** Returns {@code authority}, and the elements of {@code chain} that link the first one to it. */
  private static List<X509Certificate> buildPath(
      List<X509Certificate> chain, X509Certificate authority) throws GeneralSecurityException {
    Certificates.checkValidity(authority);
    X509CertSelector holder = new X509CertSelector();
    holder.setCertificate(chain.get(0));
    PKIXBuilderParameters parameters =
        new PKIXBuilderParameters(Set.of(new TrustAnchor(authority, null)), holder);
    parameters.setRevocationEnabled(false);
    parameters.addCertStore(
        CertStore.getInstance("Collection", new CollectionCertStoreParameters(chain)));
    CertPath path = CertPathBuilder.getInstance("PKIX").build(parameters).getCertPath();
    return Stream.concat(
            path.getCertificates().stream().map(X509Certificate.class::cast), Stream.of(authority))
        .toList();
  }

  private CertificateException describePathError(
      List<X509Certificate> chain, GeneralSecurityException error) {
    var issuer = chain.get(chain.size() - 1).getIssuerX500Principal();
    List<X509Certificate> knownIssuers =
        authorities.stream()
            .filter(authority -> authority.getSubjectX500Principal().equals(issuer))
            .toList();
    try {
      for (X509Certificate element :
          Stream.concat(chain.stream(), knownIssuers.stream()).toList()) {
        Certificates.checkValidity(element);
      }
    } catch (CertificateException validityError) {
      return validityError;
    }
    String subject = Certificates.describeSubject(chain.get(0));
    return new CertificateException(
        !knownIssuers.isEmpty()
            ? subject + " is invalid: " + error.getMessage()
            : "%s is from the authority \"%s\", which is not in %s; it may belong to another cluster"
                .formatted(subject, issuer.getName(), PemFiles.AUTHORITIES_FILE_NAME),
        error);
  }
}
