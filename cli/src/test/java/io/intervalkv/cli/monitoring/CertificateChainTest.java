package io.intervalkv.cli.monitoring;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.bouncycastle.asn1.x509.KeyPurposeId.id_kp_clientAuth;
import static org.bouncycastle.asn1.x509.KeyPurposeId.id_kp_serverAuth;
import static org.bouncycastle.asn1.x509.KeyUsage.digitalSignature;
import static org.bouncycastle.asn1.x509.KeyUsage.keyAgreement;

import io.intervalkv.certificates.ExpiringSetup;
import io.intervalkv.cli.CommandResult;
import io.intervalkv.cli.Commands;
import io.intervalkv.cli.Conditions;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.transport.tls.TlsCredentials;
import io.intervalkv.transport.tls.TlsDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code certificates check}, the expiry metric and the HTTPS listener, with external chains. */
class CertificateChainTest {
  private final Instant tomorrow =
      Instant.now().plus(Duration.ofDays(1)).truncatedTo(ChronoUnit.SECONDS);
  private final Instant yesterday = tomorrow.minus(Duration.ofDays(2));
  private final Instant nextYear = tomorrow.plus(Duration.ofDays(365));

  @TempDir Path parent;

  @ParameterizedTest
  @ValueSource(strings = {"CN=root", "CN=intermediate", "OU=node"})
  void reportsTheFirstExpiryOfTheChain(String subject) throws Exception {
    Path directory = createNodeChain(subject, tomorrow).writeDirectory(parent);

    CommandResult result = checkDirectory(directory, "--days=2");
    assertThat(result.exitCode()).isEqualTo(ExitCode.FAILURE);
    assertThat(result.stderr()).contains('"' + subject + '"', "expires within --days 2");
    assertThat(result.getStdout()).contains("expires at " + tomorrow);
    try (MetricsEndpoints endpoints = startEndpoints(directory)) {
      assertThat(endpoints.fetchOverHttp().body())
          .contains(
              "\nintervalkv_certificate_expiry_timestamp_seconds "
                  + (double) tomorrow.getEpochSecond());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"CN=root", "CN=intermediate", "OU=node"})
  void namesAnExpiredElementOfTheChain(String subject) throws Exception {
    Path directory = createNodeChain(subject, yesterday).writeDirectory(parent);
    assertThatThrownBy(() -> TlsCredentials.readDirectory(directory))
        .hasMessageContaining("\"%s\" expired at %s", subject, yesterday);
  }

  @Test
  void ignoresTheExpiryOfOtherTrustedAuthorities() throws Exception {
    Path directory =
        createNodeChain("OU=node", nextYear)
            .writeDirectory(
                parent,
                ExternalCertificate.createRoot("CN=retired", yesterday),
                ExternalCertificate.createRoot("CN=root", tomorrow));
    assertThat(checkDirectory(directory, "--gateway").assertSuccess())
        .endsWith("expires at " + nextYear + "\n");
  }

  @Test
  void requiresTheKeyUsagesOfTheRole() throws Exception {
    ExternalCertificate root = ExternalCertificate.createRoot("CN=root", nextYear);
    Map<String, ExternalCertificate> certificatesByError =
        Map.of(
            "TLS server authentication",
                root.issueLeaf("node", nextYear, digitalSignature, id_kp_clientAuth),
            "TLS client authentication",
                root.issueLeaf("node", nextYear, digitalSignature, id_kp_serverAuth),
            "digital signatures",
                root.issueLeaf("monitor", nextYear, keyAgreement, id_kp_clientAuth));
    for (var entry : certificatesByError.entrySet()) {
      checkDirectory(entry.getValue().writeDirectory(parent), "--days=2")
          .assertError(ExitCode.USAGE_ERROR, entry.getKey());
    }

    Path client =
        root.issueLeaf("client", nextYear, digitalSignature, id_kp_clientAuth)
            .writeDirectory(parent);
    checkDirectory(client, "--days=2").assertSuccess();
    checkDirectory(client, "--gateway")
        .assertError(ExitCode.USAGE_ERROR, "TLS server authentication");
  }

  @Test
  void resumesNoHttpsSessionWhoseIntermediateHasExpired() throws Exception {
    ExternalCertificate root = ExternalCertificate.createRoot("CN=root", nextYear);
    Path node = issueNode(root, nextYear).writeDirectory(parent);
    try (MetricsEndpoints endpoints = startEndpoints(node)) {
      assertThat(endpoints.fetchOverHttps(TlsCredentials.readDirectory(node)).statusCode())
          .isEqualTo(200);
      ExpiringSetup<TlsCredentials> setup =
          ExpiringSetup.runBeforeExpiry(
              expiry -> {
                TlsCredentials monitor =
                    TlsCredentials.readDirectory(
                        root.issueAuthority("CN=intermediate", expiry)
                            .issueLeaf("monitor", nextYear, digitalSignature, id_kp_clientAuth)
                            .writeDirectory(parent));
                assertThat(endpoints.fetchOverHttps(monitor).statusCode()).isEqualTo(200);
                return monitor;
              });
      setup.waitForExpiry();

      // A resumed session would pass the handshake, and get a status code.
      assertThatThrownBy(() -> endpoints.receiveAlert(setup.result()))
          .hasMessageContaining("Received fatal alert: certificate_unknown");
      assertThat(endpoints.fetchOverHttps(setup.result()).statusCode()).isZero();
    }
  }

  @Test
  void loadsACertificateThatWasInstalledBeforeItsStart() throws Exception {
    ExternalCertificate root = ExternalCertificate.createRoot("CN=root", nextYear);
    Path directory = issueNode(root, tomorrow).writeDirectory(parent);
    TlsDirectory tls = TlsDirectory.openDirectory(directory);
    Path renewal =
        root.issueFutureLeaf("node", Instant.now().plusSeconds(3), nextYear).writeDirectory(parent);

    for (String name : List.of("tls.key", "tls.crt")) {
      Files.move(renewal.resolve(name), directory.resolve(name), REPLACE_EXISTING);
    }

    Conditions.waitUntil(
        Duration.ofSeconds(30),
        () -> tls.loadCredentials().getIdentity().getExpiry().equals(nextYear));
  }

  @ParameterizedTest
  @ValueSource(strings = {"server", "proxy", "gateway"})
  void exitsWithARestartableCodeBeforeTheStartOfTheCertificate(String service) throws Exception {
    ExternalCertificate root = ExternalCertificate.createRoot("CN=root", nextYear);
    Path directory = root.issueFutureLeaf("node", tomorrow, nextYear).writeDirectory(parent);
    ProcessBuilder command = Commands.createCommand(service, "--tls-directory=" + directory);
    if (service.equals("server")) {
      command.command().add("--data-directory=" + parent.resolve("data"));
    }

    Commands.runProcess(command).assertError(ExitCode.FAILURE, "is not valid before");
  }

  /** All elements but {@code subject} expire next year. */
  private ExternalCertificate createNodeChain(String subject, Instant expiry) throws Exception {
    Map<String, Instant> expiries = Map.of(subject, expiry);
    return issueNode(
        ExternalCertificate.createRoot("CN=root", expiries.getOrDefault("CN=root", nextYear))
            .issueAuthority("CN=intermediate", expiries.getOrDefault("CN=intermediate", nextYear)),
        expiries.getOrDefault("OU=node", nextYear));
  }

  private static ExternalCertificate issueNode(ExternalCertificate issuer, Instant expiry)
      throws Exception {
    return issuer.issueLeaf("node", expiry, digitalSignature, id_kp_clientAuth, id_kp_serverAuth);
  }

  private static MetricsEndpoints startEndpoints(Path directory) throws IOException {
    return new MetricsEndpoints(
        directory,
        CompletableFuture.failedFuture(new IllegalStateException("the node has stopped")));
  }

  private static CommandResult checkDirectory(Path directory, String flag) {
    return Commands.runCommand("certificates", "check", "--directory=" + directory, flag);
  }
}
