package io.intervalkv.storage.file;

/** A file operation failed, for example because the disk is full. */
public class StorageIoException extends RuntimeException {
  public StorageIoException(String message) {
    super(message);
  }

  public StorageIoException(String message, Throwable cause) {
    super(message, cause);
  }
}
