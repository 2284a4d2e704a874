package io.intervalkv.cli.data;

import com.google.gson.JsonObject;
import io.intervalkv.cli.ClientOptions;
import io.intervalkv.cli.ErrorReporter;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionId;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.TransactionResult;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Commits the writes of a command, and prints the results of commits. */
final class Commits {
  private static final long REPORT_TIMEOUT_SECONDS = 5;

  private Commits() {}

  /**
   * Runs {@code body} in a transaction with retries, and prints the result of its commit.
   *
   * @return false, without any output, if {@code body} wrote nothing
   */
  static boolean commitWrites(ClientOptions options, Consumer<Transaction> body) {
    Database database = options.connect();
    CompletableFuture<Boolean> reportEnd = new CompletableFuture<>();
    // After a signal, closing the session ends the call with its outcome, or with its id.
    Runnable shutdown =
        () -> {
          database.close();
          reportEnd.completeOnTimeout(false, REPORT_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
        };
    try {
      Runtime.getRuntime().addShutdownHook(new Thread(shutdown, "commit-shutdown"));
      return commitAndReport(options, database, body);
    } finally {
      reportEnd.complete(true);
      runWithoutFailure(database::close);
    }
  }

  private static boolean commitAndReport(
      ClientOptions options, Database database, Consumer<Transaction> body) {
    try {
      TransactionResult<TransactionId> result =
          database.runTransactionForResult(
              TransactionOptions.DEFAULT,
              transaction -> {
                body.accept(transaction);
                return transaction.getId();
              });
      result
          .commitVersion()
          .ifPresent(
              version ->
                  runWithoutFailure(
                      () ->
                          printResult(
                              options, result.value(), new CommitResult.Committed(version))));
      return result.commitVersion().isPresent();
    } catch (OutcomeUnknownException exception) {
      TransactionId id = exception.getTransactionId();
      runWithoutFailure(() -> printResult(options, id, new CommitResult.Unknown(id, "")));
      throw exception;
    }
  }

  /** The exit code has to state the outcome of the commit, whatever fails afterwards. */
  private static void runWithoutFailure(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      ErrorReporter.printError("warning: " + failure);
    }
  }

  /** Prints the result of a commit, or of an outcome query. */
  static void printResult(ClientOptions options, TransactionId id, CommitResult result) {
    JsonObject fields = new JsonObject();
    fields.addProperty("status", result.getStatus().name());
    fields.addProperty("id", id.toString());
    String text = result.getStatus() + " id=" + id;
    if (result instanceof CommitResult.Committed committed) {
      fields.addProperty("version", committed.version());
      text += " version=" + committed.version();
    }
    if (options.isJson) {
      ClientOptions.printJson(fields);
    } else {
      System.out.println(text);
    }
  }
}
