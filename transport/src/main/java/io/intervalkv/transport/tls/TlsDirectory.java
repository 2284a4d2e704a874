package io.intervalkv.transport.tls;

import io.intervalkv.protocol.cluster.AccessRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The credentials of a process, which follow the changes of their files. Thread-safe. */
public final class TlsDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(TlsDirectory.class);

  /**
   * Unchanged content can become valid: a certificate may start later, or a read may have failed.
   */
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Path path;
  private final AccessRole role;
  private List<String> fileVersions;
  private TlsCredentials credentials;
  private boolean isContentInvalid;
  private long loadNanos;

  private TlsDirectory(Path path) {
    this.path = path;
    this.fileVersions = readFileVersions(path);
    this.credentials = TlsCredentials.readDirectory(path);
    this.role = credentials.getIdentity().role();
  }

  /** Throws like {@link TlsCredentials#readDirectory}. */
  public static TlsDirectory openDirectory(Path path) {
    return new TlsDirectory(path);
  }

  /** Returns null, which selects plaintext, if {@code path} is null. */
  public static @Nullable TlsDirectory openIfPresent(@Nullable Path path) {
    return path == null ? null : openDirectory(path);
  }

  public Path getPath() {
    return path;
  }

  /** Returns the role of the certificate. A reload that would change it is refused. */
  public AccessRole getRole() {
    return role;
  }

  public boolean hasRole(AccessRole requiredRole) {
    return role.includesRole(requiredRole);
  }

  /** Throws an {@link IllegalArgumentException} if the certificate lacks {@code requiredRole}. */
  public void requireRole(AccessRole requiredRole, String purpose) {
    if (!hasRole(requiredRole)) {
      throw new IllegalArgumentException(
          "the certificate in %s has the role %s, but %s requires the role %s"
              .formatted(path, role, purpose, requiredRole));
    }
  }

  /**
   * Returns the latest valid content of the files. Reads the disk, so it must not be called on an
   * event loop.
   */
  public synchronized TlsCredentials loadCredentials() {
    List<String> newVersions = readFileVersions(path);
    boolean isChanged = !newVersions.equals(fileVersions);
    if (isChanged || (isContentInvalid && System.nanoTime() - loadNanos >= RETRY_DELAY_NANOS)) {
      fileVersions = newVersions;
      loadNanos = System.nanoTime();
      isContentInvalid = true;
      try {
        TlsCredentials newCredentials = TlsCredentials.readDirectory(path);
        TlsIdentity identity = newCredentials.getIdentity();
        if (identity.role() != role) {
          throw new IllegalArgumentException(
              "the role changed from " + role + " to " + identity.role());
        }
        credentials = newCredentials;
        isContentInvalid = false;
        LOGGER.info("Reloaded {}; its certificate chain expires at {}", path, identity.getExpiry());
      } catch (IllegalArgumentException exception) {
        if (isChanged) {
          LOGGER.warn("Keeping the previous content of {}: {}", path, exception.getMessage());
        }
      }
    }
    return credentials;
  }

  private static List<String> readFileVersions(Path path) {
    return Stream.of(
            PemFiles.AUTHORITIES_FILE_NAME, PemFiles.CERTIFICATE_FILE_NAME, PemFiles.KEY_FILE_NAME)
        .map(name -> readFileVersion(path.resolve(name)))
        .toList();
  }

  private static String readFileVersion(Path file) {
    try {
      return Files.readAttributes(file, "fileKey,size,lastModifiedTime")
          + " readable="
          + Files.isReadable(file);
    } catch (IOException exception) {
      return "absent";
    }
  }
}
