package io.intervalkv.transport.tls;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads certificates and private keys. Each failure is an {@link IllegalArgumentException} that
 * names the file and quotes nothing from it.
 */
public final class PemFiles {
  /** The trusted authorities: one, or two during a rotation. */
  public static final String AUTHORITIES_FILE_NAME = "ca.crt";

  /** The holder's certificate, followed by any intermediate ones. */
  public static final String CERTIFICATE_FILE_NAME = "tls.crt";

  public static final String KEY_FILE_NAME = "tls.key";

  private static final Pattern KEY_BLOCK =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");

  private PemFiles() {}

  /** Returns at least one certificate. */
  public static List<X509Certificate> readCertificates(Path file) {
    List<X509Certificate> certificates;
    try {
      certificates =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(readFile(file)))
              .stream()
              .map(X509Certificate.class::cast)
              .toList();
    } catch (CertificateException exception) {
      throw new IllegalArgumentException(file + " is not a PEM certificate file", exception);
    }
    if (certificates.isEmpty()) {
      throw new IllegalArgumentException(file + " contains no certificate");
    }
    return certificates;
  }

  /** Reads the private key of {@code certificate}. */
  public static PrivateKey readPrivateKey(Path file, X509Certificate certificate) {
    Matcher block = KEY_BLOCK.matcher(new String(readFile(file), StandardCharsets.US_ASCII));
    if (!block.find()) {
      throw new IllegalArgumentException(
          file + " contains no unencrypted PKCS #8 key (BEGIN PRIVATE KEY)");
    }
    PublicKey publicKey = certificate.getPublicKey();
    String signatureAlgorithm = getSignatureAlgorithm(publicKey);
    String mismatch = file + " is not the key of " + Certificates.describeSubject(certificate);
    PrivateKey key;
    boolean isMatching;
    try {
      key =
          KeyFactory.getInstance(publicKey.getAlgorithm())
              .generatePrivate(
                  new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(block.group(1))));
      Signature signature = Signature.getInstance(signatureAlgorithm);
      signature.initSign(key);
      byte[] signedBytes = signature.sign();
      signature.initVerify(publicKey);
      isMatching = signature.verify(signedBytes);
    } catch (GeneralSecurityException | IllegalArgumentException exception) {
      throw new IllegalArgumentException(mismatch, exception);
    }
    if (!isMatching) {
      throw new IllegalArgumentException(mismatch);
    }
    return key;
  }

  public static String getSignatureAlgorithm(PublicKey key) {
    return switch (key.getAlgorithm()) {
      case "EC" -> "SHA256withECDSA";
      case "RSA" -> "SHA256withRSA";
      default ->
          throw new IllegalArgumentException(
              "the key algorithm is " + key.getAlgorithm() + "; expected EC or RSA");
    };
  }

  private static byte[] readFile(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (NoSuchFileException exception) {
      throw new IllegalArgumentException("cannot read " + file + ": no such file", exception);
    } catch (AccessDeniedException exception) {
      throw new IllegalArgumentException("cannot read " + file + ": permission denied", exception);
    } catch (IOException exception) {
      throw new IllegalArgumentException(
          "cannot read " + file + ": " + exception.getMessage(), exception);
    }
  }
}
