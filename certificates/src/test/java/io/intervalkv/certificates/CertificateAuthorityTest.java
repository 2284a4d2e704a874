package io.intervalkv.certificates;

import static io.intervalkv.certificates.CertificateRequest.createForRole;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.transport.tls.Certificates;
import io.intervalkv.transport.tls.TlsCredentials;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class CertificateAuthorityTest {
  private static final CertificateRequest CLIENT = createForRole(AccessRole.CLIENT);

  @TempDir Path root;
  private CertificateAuthority authority;
  private Path directory;

  @BeforeEach
  void createAuthority() throws Exception {
    authority = CertificateAuthority.createAuthority(root.resolve("authority"));
    directory = root.resolve("holder");
  }

  @ParameterizedTest
  @EnumSource(AccessRole.class)
  void issuesEachRoleWithPrivateKeys(AccessRole role) throws Exception {
    CertificateAuthority.openAuthority(root.resolve("authority"))
        .issueCertificate(directory, createForRole(role));

    assertThat(TlsCredentials.readDirectory(directory).getIdentity().role()).isEqualTo(role);
    assertThat(directory.toFile().list()).containsOnly("ca.crt", "tls.crt", "tls.key");
    assertThat(getMode(directory)).isEqualTo("rwx------");
    assertThat(getMode(directory.resolve("tls.key"))).isEqualTo("rw-------");
    assertThat(getMode(root.resolve("authority/ca.key"))).isEqualTo("rw-------");
  }

  @Test
  void syncsEachNewDirectoryEntry() throws Exception {
    Path recordingFile = root.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      authority.issueCertificate(directory.resolve("client"), CLIENT);
      recording.dump(recordingFile);
    }

    assertThat(RecordingFile.readAllEvents(recordingFile))
        .map(event -> event.getString("path"))
        .contains(root.toString(), directory.toString(), directory.resolve("client").toString());
  }

  @Test
  void keepsKeysOnRepeatedCommandsAndRenewal() throws Exception {
    X509Certificate first = authority.issueCertificate(directory, CLIENT);
    String key = Files.readString(directory.resolve("tls.key"));

    assertRefusal(() -> authority.issueCertificate(directory, CLIENT), "tls.key already exists");
    assertRefusal(
        () -> CertificateAuthority.createAuthority(root.resolve("authority")),
        "ca.key already exists");
    assertRefusal(
        () -> authority.renewCertificate(directory, createForRole(AccessRole.NODE)),
        "has the role client, not node");
    X509Certificate second = authority.renewCertificate(directory, CLIENT);

    assertThat(TlsCredentials.readDirectory(directory).getCertificate())
        .isEqualTo(second)
        .isNotEqualTo(first);
    assertThat(directory.resolve("tls.key")).hasContent(key);
  }

  @Test
  void refusesRenewalThatDropsHosts() throws Exception {
    authority.issueCertificate(directory, createForRole(AccessRole.CLIENT, "gateway1", "::1"));
    assertRefusal(() -> authority.renewCertificate(directory, CLIENT), "--host");
  }

  @Test
  void refusesRotationStepsOutOfOrder() throws Exception {
    authority.issueCertificate(directory, CLIENT);
    CertificateAuthority successor = CertificateAuthority.createAuthority(root.resolve("new"));

    assertRefusal(() -> successor.renewCertificate(directory, CLIENT), "certificates trust");
    assertRefusal(
        () -> CertificateAuthority.setTrustedAuthorities(directory, List.of(root.resolve("new"))),
        "must stay trusted");
  }

  @Test
  void limitsValidityToThatOfTheAuthority() throws Exception {
    CertificateAuthority shortLived =
        CertificateAuthority.createAuthority(root.resolve("new"), Instant.now().plusSeconds(3600));
    assertThat(Certificates.getExpiry(shortLived.issueCertificate(directory, CLIENT)))
        .isEqualTo(Certificates.getExpiry(shortLived.getCertificate()));
  }

  @Test
  void refusesNamesThatCouldAddARoleAndHostsWithAPort() {
    assertRefusal(
        () -> new CertificateRequest(AccessRole.CLIENT, "a,OU=node", List.of(), Instant.MAX),
        "name is \"a,OU=node\"");
    assertRefusal(() -> createForRole(AccessRole.CLIENT, "db1:7300"), "without a port");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ca.crt", "tls.crt", "tls.key"})
  void namesDamagedAndAbsentFiles(String fileName) throws Exception {
    authority.issueCertificate(directory, CLIENT);
    Path file = directory.resolve(fileName);
    for (String content : List.of("", "text", Files.readString(file).substring(0, 100))) {
      Files.writeString(file, content);
      assertRefusal(() -> TlsCredentials.readDirectory(directory), file.toString());
    }
    Files.delete(file);
    assertRefusal(() -> TlsCredentials.readDirectory(directory), file + ": no such file");
  }

  @Test
  void namesExpiryForeignAuthorityAndForeignKey() throws Exception {
    Path other = root.resolve("other");
    CertificateAuthority.createAuthority(root.resolve("new")).issueCertificate(other, CLIENT);
    authority.issueCertificate(
        directory,
        new CertificateRequest(AccessRole.CLIENT, "a", List.of(), Instant.now().minusSeconds(9)));
    assertRefusal(() -> TlsCredentials.readDirectory(directory), "\"CN=a,OU=client\" expired at");

    authority.renewCertificate(directory, CLIENT);
    Files.copy(
        other.resolve("ca.crt"), directory.resolve("ca.crt"), StandardCopyOption.REPLACE_EXISTING);
    assertRefusal(() -> TlsCredentials.readDirectory(directory), "which is not in ca.crt");

    Files.copy(
        other.resolve("tls.key"),
        directory.resolve("tls.key"),
        StandardCopyOption.REPLACE_EXISTING);
    assertRefusal(() -> TlsCredentials.readDirectory(directory), "tls.key is not the key of");
  }

  private static String getMode(Path path) throws Exception {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }

  private static void assertRefusal(ThrowingCallable call, String expectedText) {
    assertThatIllegalArgumentException().isThrownBy(call).withMessageContaining(expectedText);
  }
}
