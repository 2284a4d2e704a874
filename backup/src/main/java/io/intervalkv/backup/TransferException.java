package io.intervalkv.backup;

import io.intervalkv.client.SnapshotTooOldException;
import java.nio.file.FileSystemException;

/** A backup, restore, export or import was refused or has stopped. The message says what to do. */
public final class TransferException extends RuntimeException {
  TransferException(String message) {
    super(message);
  }

  TransferException(String message, Throwable cause) {
    super(message, cause);
  }

  /** Describes the failure of an operation whose progress is stored. */
  static TransferException createInterruption(String operation, Exception cause) {
    return new TransferException(
        "the %s is incomplete: %s; continue it with --resume"
            .formatted(
                operation, cause instanceof FileSystemException ? cause : cause.getMessage()),
        cause);
  }

  /** Describes the failure of a backup or an export, which can continue only while it has a pin. */
  static TransferException createCopyFailure(String operation, Exception cause) {
    return cause instanceof SnapshotTooOldException
        ? new TransferException(
            "the pin of the incomplete %s has expired or was ended (%s); discard it with --abandon, and start again"
                .formatted(operation, cause.getMessage()),
            cause)
        : createInterruption(operation, cause);
  }

  /** Describes a failure of {@code --abandon}, whose earlier writes may have committed. */
  static TransferException createIncompleteAbandonment(String operation, Exception cause) {
    return new TransferException(
        "the %s may be only partly abandoned: %s; repeat the command with --abandon"
            .formatted(operation, cause.getMessage()),
        cause);
  }

  static TransferException createUnfinishedRefusal(String description) {
    return new TransferException(
        description + "; continue it with --resume, or discard its progress with --abandon");
  }

  static TransferException createTakeover() {
    return new TransferException("another process has continued, finished or abandoned this run");
  }

  static TransferException createChangedInput(String file) {
    return new TransferException(
        file
            + " has changed since its verification, and none of the changes was written; continue"
            + " with the original content and --resume, or discard the progress with --abandon");
  }
}
