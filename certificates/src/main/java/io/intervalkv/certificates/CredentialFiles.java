package io.intervalkv.certificates;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.util.io.pem.PemObject;

/** Writes PEM files durably. Only the owner can read a key, at any time. */
final class CredentialFiles {
  private CredentialFiles() {}

  /** Creates {@code directory} if necessary, and checks that it has none of {@code fileNames}. */
  static void prepareDirectory(Path directory, String... fileNames) throws IOException {
    for (String fileName : fileNames) {
      if (Files.exists(directory.resolve(fileName), LinkOption.NOFOLLOW_LINKS)) {
        throw new IllegalArgumentException(
            directory.resolve(fileName) + " already exists, and is never overwritten");
      }
    }
    if (!Files.isDirectory(directory)) {
      createDirectory(
          directory.toAbsolutePath(),
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }
  }

  /** Creates missing parents too, without {@code attributes}, and syncs each new entry. */
  private static void createDirectory(Path directory, FileAttribute<?>... attributes)
      throws IOException {
    Path parent = Objects.requireNonNull(directory.getParent());
    if (!Files.isDirectory(parent)) {
      createDirectory(parent);
    }
    Files.createDirectories(directory, attributes);
    syncDirectory(parent);
  }

  /** Fails if {@code file} exists, also if another process has just created it. */
  static void createKeyFile(Path file, PrivateKey key) throws IOException {
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    writePem(file, List.of(new PemObject("PRIVATE KEY", key.getEncoded())));
  }

  /** Replaces {@code file} atomically, because running processes reload it. */
  static void replaceCertificateFile(Path file, List<X509Certificate> certificates)
      throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    Path partialFile = Files.createTempFile(directory, ".certificate", ".partial");
    try {
      Files.setPosixFilePermissions(partialFile, PosixFilePermissions.fromString("rw-r--r--"));
      writePem(partialFile, certificates);
      Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(partialFile);
    }
    syncDirectory(directory);
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  private static void writePem(Path file, List<?> objects) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      for (Object object : objects) {
        writer.writeObject(object);
      }
    }
    Files.writeString(file, text.toString(), StandardOpenOption.WRITE, StandardOpenOption.SYNC);
  }
}
