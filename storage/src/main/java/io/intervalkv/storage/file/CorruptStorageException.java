package io.intervalkv.storage.file;

import io.intervalkv.protocol.codec.MalformedDataException;

/** Data that was durable is damaged or missing, so the replicas must be rebuilt from peers. */
public final class CorruptStorageException extends RuntimeException {
  public CorruptStorageException(String path, String problem) {
    super(path + " is corrupt: " + problem);
  }

  public CorruptStorageException(String path, MalformedDataException cause) {
    super(path + " is corrupt: " + cause.getMessage(), cause);
  }

  public CorruptStorageException(String path, StorageIoException cause) {
    super(path + " is unreadable: " + cause.getMessage(), cause);
  }
}
