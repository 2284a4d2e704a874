package io.intervalkv.cli.monitoring;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;

/**
 * A certificate as another tool may issue it: through intermediates, and with any usages.
 *
 * @param chain from this certificate to the root
 */
record ExternalCertificate(KeyPair keys, List<X509CertificateHolder> chain) {
  static ExternalCertificate createRoot(String subject, Instant expiry) throws Exception {
    return new ExternalCertificate(generateKeys(), List.of()).issueAuthority(subject, expiry);
  }

  ExternalCertificate issueAuthority(String subject, Instant expiry) throws Exception {
    return issueCertificate(
        subject,
        Instant.EPOCH,
        expiry,
        Extension.create(Extension.basicConstraints, true, new BasicConstraints(true)));
  }

  ExternalCertificate issueLeaf(String role, Instant expiry, int keyUsage, KeyPurposeId... purposes)
      throws Exception {
    return issueCertificate(
        "OU=" + role,
        Instant.EPOCH,
        expiry,
        Extension.create(Extension.keyUsage, true, new KeyUsage(keyUsage)),
        Extension.create(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes)),
        Extension.create(
            Extension.subjectAlternativeName,
            false,
            new GeneralNames(new GeneralName(GeneralName.dNSName, "localhost"))));
  }

  ExternalCertificate issueFutureLeaf(String role, Instant start, Instant expiry) throws Exception {
    return issueCertificate("OU=" + role, start, expiry);
  }

  /** Creates a TLS directory that trusts {@code otherRoots} and its own root. */
  Path writeDirectory(Path parent, ExternalCertificate... otherRoots) throws IOException {
    Path directory = Files.createTempDirectory(parent, "tls");
    writePem(
        directory.resolve("ca.crt"),
        Stream.concat(Stream.of(otherRoots), Stream.of(this))
            .map(root -> root.chain.getLast())
            .toList());
    writePem(directory.resolve("tls.crt"), chain.subList(0, chain.size() - 1));
    writePem(
        directory.resolve("tls.key"),
        List.of(new PemObject("PRIVATE KEY", keys.getPrivate().getEncoded())));
    return directory;
  }

  private ExternalCertificate issueCertificate(
      String subject, Instant start, Instant expiry, Extension... extensions) throws Exception {
    KeyPair subjectKeys = chain.isEmpty() ? keys : generateKeys();
    X500Name name = new X500Name(subject);
    var builder =
        new JcaX509v3CertificateBuilder(
            chain.isEmpty() ? name : chain.getFirst().getSubject(),
            BigInteger.ONE,
            Date.from(start),
            Date.from(expiry),
            name,
            subjectKeys.getPublic());
    for (Extension extension : extensions) {
      builder.addExtension(extension);
    }
    X509CertificateHolder issued =
        builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()));
    return new ExternalCertificate(
        subjectKeys, Stream.concat(Stream.of(issued), chain.stream()).toList());
  }

  private static KeyPair generateKeys() throws Exception {
    return KeyPairGenerator.getInstance("EC").generateKeyPair();
  }

  private static void writePem(Path file, List<?> objects) throws IOException {
    try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
      for (Object object : objects) {
        writer.writeObject(object);
      }
    }
  }
}
