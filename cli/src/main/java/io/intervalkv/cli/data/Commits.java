package io.intervalkv.cli.data;

import com.google.gson.JsonObject;
import io.intervalkv.cli.ClientOptions;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionId;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.TransactionResult;
import java.util.function.Consumer;

/** Commits the writes of a command, and prints the results of commits. */
final class Commits {
  private Commits() {}

  /**
   * Runs {@code body} in a transaction with retries, and prints the result of its commit.
   *
   * @return false, without any output, if {@code body} wrote nothing
   */
  static boolean commitWrites(ClientOptions options, Consumer<Transaction> body) {
    try (Database database = options.connect()) {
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
              version -> printResult(options, result.value(), new CommitResult.Committed(version)));
      return result.commitVersion().isPresent();
    } catch (OutcomeUnknownException exception) {
      TransactionId id = exception.getTransactionId();
      printResult(options, id, new CommitResult.Unknown(id, ""));
      throw exception;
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
