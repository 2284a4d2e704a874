package io.intervalkv.transport.tls;

import io.intervalkv.protocol.cluster.AccessRole;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;

/** Interprets certificates. A subject's one organizational unit (OU) is its role. */
public final class Certificates {
  private Certificates() {}

  public static AccessRole getRole(X509Certificate certificate) throws CertificateException {
    List<String> units;
    try {
      units =
          new LdapName(certificate.getSubjectX500Principal().getName())
              .getRdns().stream()
                  .filter(attribute -> attribute.getType().equals("OU"))
                  .map(attribute -> attribute.getValue().toString())
                  .toList();
    } catch (InvalidNameException exception) {
      throw new CertificateException(exception);
    }
    AccessRole role = units.size() == 1 ? AccessRole.findRole(units.get(0)) : null;
    if (role == null) {
      throw new CertificateException(
          describeSubject(certificate)
              + " has no role; expected one OU, which is monitor, client, proxy, administrator or node");
    }
    return role;
  }

  public static void checkValidity(X509Certificate certificate) throws CertificateException {
    Instant now = Instant.now();
    Instant start = certificate.getNotBefore().toInstant();
    if (now.isAfter(getExpiry(certificate))) {
      throw new CertificateExpiredException(
          describeSubject(certificate) + " expired at " + getExpiry(certificate));
    }
    if (now.isBefore(start)) {
      throw new CertificateNotYetValidException(
          "%s is not valid before %s, and this machine's time is %s"
              .formatted(describeSubject(certificate), start, now));
    }
  }

  public static Instant getExpiry(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }

  public static String describeSubject(X509Certificate certificate) {
    return "the certificate \"" + certificate.getSubjectX500Principal().getName() + "\"";
  }
}
