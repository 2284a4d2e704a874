package io.intervalkv.cli;

import io.intervalkv.client.CounterException;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.KeyOverloadedException;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.TransactionAbortedException;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.LimitExceededException;
import io.intervalkv.server.formation.NodeRemovedException;
import io.intervalkv.server.formation.NodeStartupException;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.UnknownFormatVersionException;
import java.nio.file.FileSystemException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.util.Set;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ParameterException;

/**
 * Turns the exception of any command into one line on stderr and an exit code. A command reports a
 * usage error with an {@link IllegalArgumentException} or a {@link ParameterException}.
 */
public final class ErrorReporter {
  private static final Set<String> SERVICE_COMMAND_NAMES = Set.of("server", "proxy", "gateway");

  private ErrorReporter() {}

  static int reportUsageError(ParameterException exception) {
    printError(
        "%s (see '%s --help')"
            .formatted(
                exception.getMessage(),
                exception.getCommandLine().getCommandSpec().qualifiedName()));
    return ExitCode.USAGE_ERROR;
  }

  /**
   * A service manager does not restart after a usage error. But a certificate becomes valid without
   * a change of the settings, as when the clock is set after a boot.
   */
  static int reportCommandFailure(String commandName, Exception failure) {
    int exitCode = reportFailure(failure);
    boolean isOutsideValidityPeriod =
        failure.getCause() instanceof CertificateNotYetValidException
            || failure.getCause() instanceof CertificateExpiredException;
    return isOutsideValidityPeriod && SERVICE_COMMAND_NAMES.contains(commandName)
        ? ExitCode.FAILURE
        : exitCode;
  }

  static int reportFailure(Throwable failure) {
    if (System.getenv("INTERVALKV_STACK_TRACE") != null) {
      failure.printStackTrace();
    }
    printError(describeFailure(failure));
    return switch (failure) {
      case LimitExceededException _ -> ExitCode.FAILURE;
      case IllegalArgumentException _ -> ExitCode.USAGE_ERROR;
      case CounterException refused when refused.getReason() == AbortReason.BOUND_VIOLATED ->
          ExitCode.BOUND_VIOLATED;
      case DatabaseUnavailableException _, KeyOverloadedException _ -> ExitCode.UNAVAILABLE;
      case NodeRemovedException _ -> ExitCode.NODE_REMOVED;
      case OutcomeUnknownException _ -> ExitCode.OUTCOME_UNKNOWN;
      case TransactionAbortedException aborted
          when aborted.getReason() == AbortReason.SHARD_UNAVAILABLE ->
          ExitCode.UNAVAILABLE;
      default -> ExitCode.FAILURE;
    };
  }

  /** A node's failure that its operator did not cause is a defect, so its stack trace is logged. */
  public static int reportNodeFailure(Throwable failure) {
    if (!(failure instanceof NodeStartupException
        || failure instanceof UnknownFormatVersionException
        || failure instanceof CorruptStorageException)) {
      LoggerFactory.getLogger(ErrorReporter.class).error("The process failed", failure);
    }
    printError(describeFailure(failure));
    return failure instanceof NodeRemovedException ? ExitCode.NODE_REMOVED : ExitCode.FAILURE;
  }

  /** Control characters are replaced, so that a quoted argument cannot start a second line. */
  public static void printError(String message) {
    System.err.println("intervalkv: " + message.replaceAll("\\p{Cc}+", " "));
  }

  private static String describeFailure(Throwable failure) {
    // The message of a FileSystemException is often only a path; its class names the cause.
    return failure.getMessage() == null
            || failure instanceof FileSystemException
            || failure instanceof Error
        ? failure.toString()
        : failure.getMessage();
  }
}
