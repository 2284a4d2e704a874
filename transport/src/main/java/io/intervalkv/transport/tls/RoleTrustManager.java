package io.intervalkv.transport.tls;

import io.intervalkv.protocol.cluster.AccessRole;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * Adds roles and precise messages to the JDK's path validation. The role of a server replaces the
 * check of its host name: every node is trusted with all data.
 */
final class RoleTrustManager implements X509TrustManager {
  private final X509TrustManager pathValidator;

  RoleTrustManager(List<X509Certificate> authorities) throws GeneralSecurityException, IOException {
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
    Certificates.checkValidity(chain[0]);
    try {
      pathValidator.checkClientTrusted(chain, authType);
    } catch (CertificateException exception) {
      throw describePathError(chain, exception);
    }
    Certificates.getRole(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    Certificates.checkValidity(chain[0]);
    try {
      pathValidator.checkServerTrusted(chain, authType);
    } catch (CertificateException exception) {
      throw describePathError(chain, exception);
    }
    AccessRole role = Certificates.getRole(chain[0]);
    if (role != AccessRole.NODE) {
      throw new CertificateException(
          "%s has the role %s; expected node"
              .formatted(Certificates.describeSubject(chain[0]), role));
    }
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return pathValidator.getAcceptedIssuers();
  }

  private CertificateException describePathError(
      X509Certificate[] chain, CertificateException error) {
    var issuer = chain[chain.length - 1].getIssuerX500Principal();
    boolean isIssuerKnown =
        List.of(getAcceptedIssuers()).stream()
            .anyMatch(authority -> authority.getSubjectX500Principal().equals(issuer));
    String subject = Certificates.describeSubject(chain[0]);
    return new CertificateException(
        isIssuerKnown
            ? subject + " is invalid: " + error.getMessage()
            : "%s is from the authority \"%s\", which is not in %s; it may belong to another cluster"
                .formatted(subject, issuer.getName(), PemFiles.AUTHORITIES_FILE_NAME),
        error);
  }
}
