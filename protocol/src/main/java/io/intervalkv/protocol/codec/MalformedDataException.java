package io.intervalkv.protocol.codec;

/** Bytes from the network or a file are not a valid encoding. */
public final class MalformedDataException extends RuntimeException {
  public MalformedDataException(String message) {
    super(message);
  }

  public MalformedDataException(String message, Throwable cause) {
    super(message, cause);
  }
}
