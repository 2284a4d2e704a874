package io.intervalkv.transport.tls;

import io.intervalkv.protocol.cluster.AccessRole;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;

/**
 * What a validated certificate chain grants, and until when.
 *
 * @param principal the {@linkplain Certificates#getName name} in the holder's certificate
 * @param firstExpiringCertificate the holder's certificate, an intermediate one or the authority's
 */
public record TlsIdentity(
    String principal, AccessRole role, X509Certificate firstExpiringCertificate) {
  public Instant getExpiry() {
    return Certificates.getExpiry(firstExpiringCertificate);
  }

  /** Throws if the chain has expired since its validation. */
  public void checkValidity() throws CertificateException {
    Certificates.checkValidity(firstExpiringCertificate);
  }
}
