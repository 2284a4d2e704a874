package io.intervalkv.certificates;

import io.intervalkv.protocol.cluster.AccessRole;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.bouncycastle.util.IPAddress;

/**
 * The content of a certificate.
 *
 * @param name identifies the holder in error messages and logs
 * @param hosts the names and IP addresses that callers of a gateway or an HTTPS listener verify
 * @param expiry the certificate expires then, or with its authority if that is earlier
 */
public record CertificateRequest(AccessRole role, String name, List<String> hosts, Instant expiry) {
  public static final int DEFAULT_VALIDITY_DAYS = 730;

  public CertificateRequest {
    hosts = List.copyOf(hosts);
    if (!name.matches("[\\w.@-]{1,64}")) {
      throw new IllegalArgumentException(
          "name is \"%s\"; expected 1 to 64 letters, digits or characters of _.@-".formatted(name));
    }
    for (String host : hosts) {
      if (!IPAddress.isValid(host) && !host.matches("(\\*\\.)?[\\w-][\\w.-]{0,252}")) {
        throw new IllegalArgumentException(
            "host is \"%s\"; expected a DNS name or an IP address, without a port".formatted(host));
      }
    }
  }

  /** Requests a certificate with the role as its name, and with the default validity. */
  public static CertificateRequest createForRole(AccessRole role, String... hosts) {
    return new CertificateRequest(
        role,
        role.toString(),
        List.of(hosts),
        Instant.now().plus(Duration.ofDays(DEFAULT_VALIDITY_DAYS)));
  }
}
