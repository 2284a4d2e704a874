package io.intervalkv.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.bouncycastle.asn1.x509.KeyPurposeId.id_kp_clientAuth;
import static org.bouncycastle.asn1.x509.KeyPurposeId.id_kp_serverAuth;
import static org.bouncycastle.asn1.x509.KeyUsage.digitalSignature;
import static org.bouncycastle.asn1.x509.KeyUsage.keyAgreement;

import io.intervalkv.cli.CommandResult;
import io.intervalkv.cli.Commands;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.transport.tls.TlsCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code certificates check}, the expiry metric and the HTTPS listener, with external chains. */
class CertificateChainTest {
  private static final Instant TOMORROW =
      Instant.now().plus(Duration.ofDays(1)).truncatedTo(ChronoUnit.SECONDS);
  private static final Instant YESTERDAY = TOMORROW.minus(Duration.ofDays(2));
  private static final Instant NEXT_YEAR = TOMORROW.plus(Duration.ofDays(365));

  @TempDir Path parent;

  @ParameterizedTest
  @ValueSource(strings = {"CN=root", "CN=intermediate", "OU=node"})
  void reportsTheFirstExpiryOfTheChain(String subject) throws Exception {
    Path directory = createNodeChain(subject, TOMORROW).writeDirectory(parent);

    CommandResult result = checkDirectory(directory, "--days=2");
    assertThat(result.exitCode()).isEqualTo(ExitCode.FAILURE);
    assertThat(result.stderr()).contains('"' + subject + '"', "expires within --days 2");
    assertThat(result.getStdout()).contains("expires at " + TOMORROW);
    try (MetricsEndpoints endpoints = startEndpoints(directory)) {
      assertThat(endpoints.fetchOverHttp().body())
          .contains(
              "\nintervalkv_certificate_expiry_timestamp_seconds "
                  + (double) TOMORROW.getEpochSecond());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"CN=root", "CN=intermediate", "OU=node"})
  void namesAnExpiredElementOfTheChain(String subject) throws Exception {
    Path directory = createNodeChain(subject, YESTERDAY).writeDirectory(parent);
    assertThatThrownBy(() -> TlsCredentials.readDirectory(directory))
        .hasMessageContaining("\"%s\" expired at %s", subject, YESTERDAY);
  }

  @Test
  void ignoresTheExpiryOfOtherTrustedAuthorities() throws Exception {
    Path directory =
        createNodeChain("OU=node", NEXT_YEAR)
            .writeDirectory(
                parent,
                ExternalCertificate.createRoot("CN=retired", YESTERDAY),
                ExternalCertificate.createRoot("CN=root", TOMORROW));
    assertThat(checkDirectory(directory, "--gateway").assertSuccess())
        .endsWith("expires at " + NEXT_YEAR + "\n");
  }

  @Test
  void requiresTheKeyUsagesOfTheRole() throws Exception {
    ExternalCertificate root = ExternalCertificate.createRoot("CN=root", NEXT_YEAR);
    Map<String, ExternalCertificate> certificatesByError =
        Map.of(
            "TLS server authentication",
                root.issueLeaf("node", NEXT_YEAR, digitalSignature, id_kp_clientAuth),
            "TLS client authentication",
                root.issueLeaf("node", NEXT_YEAR, digitalSignature, id_kp_serverAuth),
            "digital signatures",
                root.issueLeaf("monitor", NEXT_YEAR, keyAgreement, id_kp_clientAuth));
    for (var entry : certificatesByError.entrySet()) {
      checkDirectory(entry.getValue().writeDirectory(parent), "--days=2")
          .assertError(ExitCode.USAGE_ERROR, entry.getKey());
    }

    Path client =
        root.issueLeaf("client", NEXT_YEAR, digitalSignature, id_kp_clientAuth)
            .writeDirectory(parent);
    checkDirectory(client, "--days=2").assertSuccess();
    checkDirectory(client, "--gateway")
        .assertError(ExitCode.USAGE_ERROR, "TLS server authentication");
  }

  @Test
  void refusesAResumedHttpsSessionWhoseIntermediateHasExpired() throws Exception {
    ExternalCertificate root = ExternalCertificate.createRoot("CN=root", NEXT_YEAR);
    Path node = issueNode(root, NEXT_YEAR).writeDirectory(parent);
    try (MetricsEndpoints endpoints = startEndpoints(node)) {
      assertThat(endpoints.fetchOverHttps(TlsCredentials.readDirectory(node)).statusCode())
          .isEqualTo(200);
      Instant expiry = Instant.now().plusSeconds(5);
      TlsCredentials monitor =
          TlsCredentials.readDirectory(
              root.issueAuthority("CN=intermediate", expiry)
                  .issueLeaf("monitor", NEXT_YEAR, digitalSignature, id_kp_clientAuth)
                  .writeDirectory(parent));
      assertThat(endpoints.fetchOverHttps(monitor).statusCode()).isEqualTo(200);
      Thread.sleep(Duration.between(Instant.now(), expiry).plusMillis(50));

      // A full handshake would fail without a status code.
      assertThat(endpoints.fetchOverHttps(monitor).statusCode()).isEqualTo(403);
    }
  }

  /** All elements but {@code subject} expire next year. */
  private static ExternalCertificate createNodeChain(String subject, Instant expiry)
      throws Exception {
    Map<String, Instant> expiries = Map.of(subject, expiry);
    return issueNode(
        ExternalCertificate.createRoot("CN=root", expiries.getOrDefault("CN=root", NEXT_YEAR))
            .issueAuthority("CN=intermediate", expiries.getOrDefault("CN=intermediate", NEXT_YEAR)),
        expiries.getOrDefault("OU=node", NEXT_YEAR));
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
