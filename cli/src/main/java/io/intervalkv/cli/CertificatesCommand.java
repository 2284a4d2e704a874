package io.intervalkv.cli;

import io.intervalkv.certificates.CertificateAuthority;
import io.intervalkv.certificates.CertificateRequest;
import io.intervalkv.protocol.ArgumentChecks;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.transport.tls.Certificates;
import io.intervalkv.transport.tls.TlsCredentials;
import io.intervalkv.transport.tls.TlsDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "certificates",
    description = "Create and renew the certificates for mutual TLS. No key is ever overwritten.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      CertificatesCommand.CreateAuthority.class,
      CertificatesCommand.Issue.class,
      CertificatesCommand.Trust.class,
      CertificatesCommand.Check.class
    })
final class CertificatesCommand {
  private static final int MAX_DAY_COUNT = 36_500;

  @Command(name = "create-authority", description = "Create the authority of one cluster.")
  static final class CreateAuthority implements Callable<Integer> {
    @Option(
        names = "--directory",
        required = true,
        paramLabel = "D",
        description = "Receives ca.crt and ca.key.")
    Path directory;

    @Option(
        names = "--days",
        paramLabel = "N",
        description = "Validity. Default: ${DEFAULT-VALUE}.")
    int dayCount = CertificateAuthority.DEFAULT_VALIDITY_DAYS;

    @Override
    public Integer call() throws IOException, GeneralSecurityException {
      printCertificate(
          directory,
          CertificateAuthority.createAuthority(directory, addDays(dayCount, 1)).getCertificate());
      return ExitCode.SUCCESS;
    }
  }

  @Command(name = "issue", sortOptions = false, description = "Create or renew a TLS directory.")
  static final class Issue implements Callable<Integer> {
    @Option(
        names = "--authority",
        required = true,
        paramLabel = "D",
        description = "Directory of the authority.")
    Path authorityDirectory;

    @Option(
        names = "--role",
        required = true,
        paramLabel = "node|administrator|proxy|client|monitor",
        description = "What the holder may send. A gateway is a client.")
    String roleName;

    @Option(
        names = "--directory",
        required = true,
        paramLabel = "D",
        description = "Receives ca.crt, tls.crt and tls.key.")
    Path directory;

    @Option(
        names = "--name",
        paramLabel = "NAME",
        description =
            "Name of the holder in grants and logs. Default: the last element of --directory.")
    @Nullable String name;

    @Option(
        names = "--host",
        paramLabel = "HOST",
        description = "Name or IP address of a gateway or an HTTPS listener. Repeatable.")
    List<String> hosts = new ArrayList<>();

    @Option(
        names = "--days",
        paramLabel = "N",
        description = "Validity, at most that of the authority. Default: ${DEFAULT-VALUE}.")
    int dayCount = CertificateRequest.DEFAULT_VALIDITY_DAYS;

    @Option(names = "--renew", description = "Replace tls.crt, and keep the key and ca.crt.")
    boolean isRenewal;

    @Override
    public Integer call() throws IOException, GeneralSecurityException {
      AccessRole role = AccessRole.findRole(roleName);
      if (role == null) {
        throw new IllegalArgumentException(
            "--role is \""
                + roleName
                + "\"; expected node, administrator, proxy, client or monitor");
      }
      String defaultName = String.valueOf(directory.toAbsolutePath().normalize().getFileName());
      CertificateRequest request =
          new CertificateRequest(
              role, Objects.requireNonNullElse(name, defaultName), hosts, addDays(dayCount, 1));
      CertificateAuthority authority = CertificateAuthority.openAuthority(authorityDirectory);
      printCertificate(
          directory,
          isRenewal
              ? authority.renewCertificate(directory, request)
              : authority.issueCertificate(directory, request));
      return ExitCode.SUCCESS;
    }
  }

  @Command(name = "trust", description = "Set the authorities that a TLS directory trusts.")
  static final class Trust implements Callable<Integer> {
    @Option(
        names = "--authority",
        required = true,
        paramLabel = "D",
        description = "Directory with the ca.crt of an authority. Repeatable.")
    List<Path> authorityDirectories;

    @Option(
        names = "--directory",
        required = true,
        paramLabel = "D",
        description = "TLS directory.")
    Path directory;

    @Override
    public Integer call() throws IOException {
      CertificateAuthority.setTrustedAuthorities(directory, authorityDirectories);
      return ExitCode.SUCCESS;
    }
  }

  @Command(
      name = "check",
      description = "Validate a TLS directory, and fail if its chain expires soon.")
  static final class Check implements Callable<Integer> {
    @Option(
        names = "--directory",
        required = true,
        paramLabel = "D",
        description = "TLS directory.")
    Path directory;

    @Option(
        names = "--days",
        paramLabel = "N",
        description = "Required remaining validity. Default: ${DEFAULT-VALUE}.")
    int dayCount = 30;

    @Option(names = "--gateway", description = "Also require what the listener of a gateway needs.")
    boolean isGateway;

    @Override
    public Integer call() {
      Instant minExpiry = addDays(dayCount, 0);
      TlsDirectory tls = TlsDirectory.openDirectory(directory);
      TlsCredentials credentials = tls.loadCredentials();
      if (isGateway) {
        tls.requireRole(AccessRole.CLIENT, "a gateway");
        credentials.checkGatewayListener();
      }
      printCertificate(directory, credentials.getCertificate());
      X509Certificate firstExpiring = credentials.getIdentity().firstExpiringCertificate();
      if (!firstExpiring.equals(credentials.getCertificate())) {
        printCertificate(directory, firstExpiring);
      }
      if (Certificates.getExpiry(firstExpiring).isBefore(minExpiry)) {
        ErrorReporter.printError(
            "%s in %s expires within --days %d"
                .formatted(Certificates.describeSubject(firstExpiring), directory, dayCount));
        return ExitCode.FAILURE;
      }
      return ExitCode.SUCCESS;
    }
  }

  /** Returns the time that is {@code dayCount} days from now. */
  private static Instant addDays(int dayCount, int minDayCount) {
    ArgumentChecks.checkRange("--days", dayCount, minDayCount, MAX_DAY_COUNT);
    return Instant.now().plus(Duration.ofDays(dayCount));
  }

  private static void printCertificate(Path directory, X509Certificate certificate) {
    System.out.printf(
        "%s: \"%s\", issued by \"%s\", expires at %s%n",
        directory,
        certificate.getSubjectX500Principal().getName(),
        certificate.getIssuerX500Principal().getName(),
        Certificates.getExpiry(certificate));
  }
}
