package io.intervalkv.storage.file;

/** A file or a cluster is intact, but has a format that this program cannot read. */
public final class UnknownFormatVersionException extends RuntimeException {
  public UnknownFormatVersionException(String path, int foundVersion, int supportedVersion) {
    super(
        "%s has format version %d, but this program supports version %d; the file was not modified"
            .formatted(path, foundVersion, supportedVersion));
  }

  public UnknownFormatVersionException(String message) {
    super(message);
  }
}
