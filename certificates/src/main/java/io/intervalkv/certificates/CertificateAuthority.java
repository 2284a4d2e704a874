package io.intervalkv.certificates;

import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.transport.tls.Certificates;
import io.intervalkv.transport.tls.PemFiles;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * The authority of one cluster: a directory with {@code ca.crt} and {@code ca.key}. All keys are
 * ECDSA P-256. Invalid input is reported with an {@link IllegalArgumentException}.
 */
public final class CertificateAuthority {
  public static final int DEFAULT_VALIDITY_DAYS = 3650;

  private static final String KEY_FILE_NAME = "ca.key";

  /** Makes a new certificate valid on a machine whose clock is behind. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofDays(1);

  private static final SecureRandom RANDOM = new SecureRandom();

  private final X509Certificate certificate;
  private final PrivateKey key;

  private CertificateAuthority(X509Certificate certificate, PrivateKey key) {
    this.certificate = certificate;
    this.key = key;
  }

  /** Creates an authority with the default validity. */
  public static CertificateAuthority createAuthority(Path directory)
      throws IOException, GeneralSecurityException {
    return createAuthority(directory, Instant.now().plus(Duration.ofDays(DEFAULT_VALIDITY_DAYS)));
  }

  /** Creates an authority with a random name, by which errors tell clusters apart. */
  public static CertificateAuthority createAuthority(Path directory, Instant expiry)
      throws IOException, GeneralSecurityException {
    CredentialFiles.prepareDirectory(directory, KEY_FILE_NAME, PemFiles.AUTHORITIES_FILE_NAME);
    KeyPair keys = generateKeys();
    X500Principal name =
        new X500Principal("CN=IntervalKV authority %016x".formatted(RANDOM.nextLong()));
    X509v3CertificateBuilder builder =
        createBuilder(name, name, keys.getPublic(), expiry)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    X509Certificate certificate = signCertificate(builder, keys.getPublic(), keys.getPrivate());
    CredentialFiles.createKeyFile(directory.resolve(KEY_FILE_NAME), keys.getPrivate());
    CredentialFiles.replaceCertificateFile(
        directory.resolve(PemFiles.AUTHORITIES_FILE_NAME), List.of(certificate));
    return new CertificateAuthority(certificate, keys.getPrivate());
  }

  public static CertificateAuthority openAuthority(Path directory) throws CertificateException {
    X509Certificate certificate =
        PemFiles.readCertificates(directory.resolve(PemFiles.AUTHORITIES_FILE_NAME)).getFirst();
    Certificates.checkValidity(certificate);
    return new CertificateAuthority(
        certificate, PemFiles.readPrivateKey(directory.resolve(KEY_FILE_NAME), certificate));
  }

  /** Makes {@code directory} trust exactly the authorities in {@code authorityDirectories}. */
  public static void setTrustedAuthorities(Path directory, List<Path> authorityDirectories)
      throws IOException {
    Path certificateFile = directory.resolve(PemFiles.CERTIFICATE_FILE_NAME);
    X500Principal issuer =
        PemFiles.readCertificates(certificateFile).getLast().getIssuerX500Principal();
    List<X509Certificate> authorities =
        authorityDirectories.stream()
            .map(path -> path.resolve(PemFiles.AUTHORITIES_FILE_NAME))
            .flatMap(file -> PemFiles.readCertificates(file).stream())
            .distinct()
            .toList();
    if (authorities.stream()
        .map(X509Certificate::getSubjectX500Principal)
        .noneMatch(issuer::equals)) {
      throw new IllegalArgumentException(
          "%s is from \"%s\", which must stay trusted until that certificate is renewed by another authority"
              .formatted(certificateFile, issuer.getName()));
    }
    CredentialFiles.replaceCertificateFile(
        directory.resolve(PemFiles.AUTHORITIES_FILE_NAME), authorities);
  }

  public X509Certificate getCertificate() {
    return certificate;
  }

  /** Creates a TLS directory with a new key. */
  public X509Certificate issueCertificate(Path directory, CertificateRequest request)
      throws IOException, GeneralSecurityException {
    CredentialFiles.prepareDirectory(
        directory,
        PemFiles.KEY_FILE_NAME,
        PemFiles.CERTIFICATE_FILE_NAME,
        PemFiles.AUTHORITIES_FILE_NAME);
    KeyPair keys = generateKeys();
    X509Certificate issued = createCertificate(request, keys.getPublic());
    CredentialFiles.createKeyFile(directory.resolve(PemFiles.KEY_FILE_NAME), keys.getPrivate());
    CredentialFiles.replaceCertificateFile(
        directory.resolve(PemFiles.AUTHORITIES_FILE_NAME), List.of(certificate));
    CredentialFiles.replaceCertificateFile(
        directory.resolve(PemFiles.CERTIFICATE_FILE_NAME), List.of(issued));
    return issued;
  }

  /**
   * Replaces the certificate in {@code directory} with one for the same key, which it does not
   * read. Only the public key is copied, so an altered file cannot select its own role or hosts.
   */
  public X509Certificate renewCertificate(Path directory, CertificateRequest request)
      throws IOException, GeneralSecurityException {
    Path certificateFile = directory.resolve(PemFiles.CERTIFICATE_FILE_NAME);
    Path authoritiesFile = directory.resolve(PemFiles.AUTHORITIES_FILE_NAME);
    X509Certificate previous = PemFiles.readCertificates(certificateFile).getFirst();
    if (Certificates.getRole(previous) != request.role()) {
      throw new IllegalArgumentException(
          "%s has the role %s, not %s"
              .formatted(certificateFile, Certificates.getRole(previous), request.role()));
    }
    if (request.hosts().isEmpty() && previous.getSubjectAlternativeNames() != null) {
      throw new IllegalArgumentException(
          certificateFile + " has host names, which a renewal must repeat with --host");
    }
    if (!PemFiles.readCertificates(authoritiesFile).contains(certificate)) {
      throw new IllegalArgumentException(
          "%s lacks %s; first run 'certificates trust' for every holder"
              .formatted(authoritiesFile, Certificates.describeSubject(certificate)));
    }
    X509Certificate renewed = createCertificate(request, previous.getPublicKey());
    CredentialFiles.replaceCertificateFile(certificateFile, List.of(renewed));
    return renewed;
  }

  private X509Certificate createCertificate(CertificateRequest request, PublicKey publicKey)
      throws IOException, GeneralSecurityException {
    boolean isServer =
        request.role() == AccessRole.NODE
            || request.role() == AccessRole.PROXY
            || !request.hosts().isEmpty();
    KeyPurposeId[] purposes =
        isServer
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder builder =
        createBuilder(
                certificate.getSubjectX500Principal(),
                new X500Principal("CN=%s,OU=%s".formatted(request.name(), request.role())),
                publicKey,
                Collections.min(List.of(request.expiry(), Certificates.getExpiry(certificate))))
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate));
    if (!request.hosts().isEmpty()) {
      builder.addExtension(
          Extension.subjectAlternativeName,
          false,
          new GeneralNames(
              request.hosts().stream()
                  .map(CertificateAuthority::encodeHost)
                  .toArray(GeneralName[]::new)));
    }
    return signCertificate(builder, certificate.getPublicKey(), key);
  }

  private static GeneralName encodeHost(String host) {
    return new GeneralName(
        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer, X500Principal subject, PublicKey publicKey, Instant expiry)
      throws IOException, GeneralSecurityException {
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, RANDOM).setBit(127),
            Date.from(Instant.now().minus(CLOCK_TOLERANCE)),
            Date.from(expiry),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static X509Certificate signCertificate(
      X509v3CertificateBuilder builder, PublicKey issuerPublicKey, PrivateKey issuerKey)
      throws GeneralSecurityException {
    try {
      return new JcaX509CertificateConverter()
          .getCertificate(
              builder.build(
                  new JcaContentSignerBuilder(PemFiles.getSignatureAlgorithm(issuerPublicKey))
                      .build(issuerKey)));
    } catch (OperatorCreationException exception) {
      throw new GeneralSecurityException(exception);
    }
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
    return generator.generateKeyPair();
  }
}
