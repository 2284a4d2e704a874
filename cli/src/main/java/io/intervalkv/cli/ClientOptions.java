package io.intervalkv.cli;

import com.google.gson.GsonBuilder;
import com.google.gson.JsonObject;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionId;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.TransactionResult;
import io.intervalkv.protocol.Key;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags of the commands that send requests to a cluster. */
final class ClientOptions {
  @Option(
      names = "--connect",
      paramLabel = "ADDRESSES",
      description =
          "host:port of one or more nodes, separated by commas. Default: ${DEFAULT-VALUE}.")
  String connectString = ServerOptions.DEFAULT_ADDRESS;

  @Mixin TlsOptions tlsOptions = new TlsOptions();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "Timeout for connecting, and then for the request. Default: 10.")
  double timeoutSeconds = 10;

  @Option(names = "--json", description = "Print one JSON object per result.")
  boolean isJson;

  /** Returns the value of {@code --connect}, with the TLS directory. */
  String getConnectString() {
    return tlsOptions.applyToConnectString(connectString);
  }

  Database connect() {
    if (!(timeoutSeconds >= 0.001 && timeoutSeconds <= 86_400)) {
      throw new IllegalArgumentException(
          "--timeout is " + timeoutSeconds + ", but must be from 0.001 to 86400 seconds");
    }
    Duration timeout = Duration.ofMillis(Math.round(timeoutSeconds * 1000));
    Duration statusTimeout =
        Collections.min(List.of(timeout, DatabaseOptions.DEFAULT.statusTimeout()));
    return Database.connect(
        getConnectString(), new DatabaseOptions(timeout, timeout, statusTimeout));
  }

  static void printJson(JsonObject object) {
    System.out.println(
        new GsonBuilder().serializeNulls().disableHtmlEscaping().create().toJson(object));
  }

  /** Prints the result of {@code put}, {@code delete} or {@code outcome}. */
  void printResult(TransactionId id, CommitResult result) {
    JsonObject fields = new JsonObject();
    fields.addProperty("status", result.getStatus().name());
    fields.addProperty("id", id.toString());
    String text = result.getStatus() + " id=" + id;
    if (result instanceof CommitResult.Committed committed) {
      fields.addProperty("version", committed.version());
      text += " version=" + committed.version();
    }
    if (isJson) {
      printJson(fields);
    } else {
      System.out.println(text);
    }
  }

  /** Reports an absent key and returns the exit code. */
  int reportAbsentKey(Key key) {
    if (isJson) {
      JsonObject fields = new JsonObject();
      fields.addProperty("found", false);
      printJson(fields);
    } else {
      ErrorReporter.printError("key " + key + " is absent");
    }
    return ExitCode.KEY_ABSENT;
  }

  /**
   * Runs {@code body} in a transaction with retries, and prints the result of its commit.
   *
   * @return false, without any output, if {@code body} wrote nothing
   */
  boolean commitWrites(Consumer<Transaction> body) {
    try (Database database = connect()) {
      TransactionResult<TransactionId> result =
          database.runTransactionForResult(
              TransactionOptions.DEFAULT,
              transaction -> {
                body.accept(transaction);
                return transaction.getId();
              });
      result
          .commitVersion()
          .ifPresent(version -> printResult(result.value(), new CommitResult.Committed(version)));
      return result.commitVersion().isPresent();
    } catch (OutcomeUnknownException exception) {
      TransactionId id = exception.getTransactionId();
      printResult(id, new CommitResult.Unknown(id, ""));
      throw exception;
    }
  }
}
