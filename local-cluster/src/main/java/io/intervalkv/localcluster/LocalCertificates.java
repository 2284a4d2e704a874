package io.intervalkv.localcluster;

import io.intervalkv.certificates.CertificateAuthority;
import io.intervalkv.certificates.CertificateRequest;
import io.intervalkv.protocol.cluster.AccessRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;

/** The directory {@code tls} of a local cluster: an authority, and a certificate for each role. */
final class LocalCertificates {
  private static final String DIRECTORY_NAME = "tls";

  private LocalCertificates() {}

  static Path getTlsDirectory(Path clusterDirectory, AccessRole role) {
    return clusterDirectory.resolve(DIRECTORY_NAME).resolve(role.toString());
  }

  /** The directory appears atomically, so an interrupted call can be repeated. */
  static void createIfAbsent(Path clusterDirectory) {
    Path directory = clusterDirectory.resolve(DIRECTORY_NAME);
    if (Files.exists(directory)) {
      return;
    }
    try {
      Path partialDirectory = Files.createTempDirectory(clusterDirectory, "tls.partial");
      CertificateAuthority authority =
          CertificateAuthority.createAuthority(partialDirectory.resolve("authority"));
      for (AccessRole role : AccessRole.values()) {
        authority.issueCertificate(
            partialDirectory.resolve(role.toString()),
            CertificateRequest.createForRole(role, "localhost", LoopbackPorts.HOST));
      }
      Files.move(partialDirectory, directory);
    } catch (IOException | GeneralSecurityException exception) {
      throw new LocalClusterException("cannot create " + directory + ": " + exception, exception);
    }
  }
}
