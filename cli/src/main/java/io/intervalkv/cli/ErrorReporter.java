package io.intervalkv.cli;

import io.intervalkv.protocol.LimitExceededException;
import picocli.CommandLine.ParameterException;

/**
 * Turns the exception of any command into one line on stderr and an exit code. A command reports a
 * usage error with an {@link IllegalArgumentException} or a {@link ParameterException}.
 */
final class ErrorReporter {
  private ErrorReporter() {}

  static int reportUsageError(ParameterException exception) {
    printError(
        "%s (see '%s --help')"
            .formatted(
                exception.getMessage(),
                exception.getCommandLine().getCommandSpec().qualifiedName()));
    return ExitCode.USAGE_ERROR;
  }

  static int reportFailure(Throwable failure) {
    if (System.getenv("INTERVALKV_STACK_TRACE") != null) {
      failure.printStackTrace();
    }
    printError(describeFailure(failure));
    return switch (failure) {
      case LimitExceededException _ -> ExitCode.FAILURE;
      case IllegalArgumentException _ -> ExitCode.USAGE_ERROR;
      default -> ExitCode.FAILURE;
    };
  }

  /** Control characters are replaced, so that a quoted argument cannot start a second line. */
  static void printError(String message) {
    System.err.println("intervalkv: " + message.replaceAll("\\p{Cc}+", " "));
  }

  private static String describeFailure(Throwable failure) {
    // The message of a FileSystemException is often only a path; its class names the cause.
    return failure.getMessage() == null
            || failure instanceof java.nio.file.FileSystemException
            || failure instanceof Error
        ? failure.toString()
        : failure.getMessage();
  }
}
