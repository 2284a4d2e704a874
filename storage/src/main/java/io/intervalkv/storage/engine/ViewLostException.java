package io.intervalkv.storage.engine;

import io.intervalkv.storage.file.StorageIoException;

/**
 * A cursor on an engine has found no free file descriptor, and cannot continue on its view. It has
 * waited for a descriptor, so the read can start again with new cursors.
 */
public final class ViewLostException extends StorageIoException {
  private static final long serialVersionUID = 1;

  public ViewLostException(String message, Throwable cause) {
    super(message, cause);
  }
}
