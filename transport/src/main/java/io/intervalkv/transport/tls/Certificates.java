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
    List<String> units = listAttributes(certificate, "OU");
    AccessRole role = units.size() == 1 ? AccessRole.findRole(units.get(0)) : null;
    if (role == null) {
      throw new CertificateException(
          describeSubject(certificate)
              + " has no role; expected one OU, which is monitor, client, proxy, administrator or node");
    }
    return role;
  }

  /** Returns what grants refer to: the subject's only common name (CN), or else the subject. */
  public static String getName(X509Certificate certificate) throws CertificateException {
    List<String> names = listAttributes(certificate, "CN");
    return names.size() == 1 && !names.get(0).isEmpty()
        ? names.get(0)
        : certificate.getSubjectX500Principal().getName();
  }

  private static List<String> listAttributes(X509Certificate certificate, String type)
      throws CertificateException {
    try {
      return new LdapName(certificate.getSubjectX500Principal().getName())
          .getRdns().stream()
              .filter(
                  attribute ->
                      attribute.getType().equals(type) && attribute.getValue() instanceof String)
              .map(attribute -> attribute.getValue().toString())
              .toList();
    } catch (InvalidNameException exception) {
      throw new CertificateException(exception);
    }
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
