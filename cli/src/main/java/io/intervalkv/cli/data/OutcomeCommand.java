package io.intervalkv.cli.data;

import io.intervalkv.cli.ClientOptions;
import io.intervalkv.client.Database;
import io.intervalkv.client.TransactionId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "outcome",
    sortOptions = false,
    description = {
      "Print the final outcome of a transaction: COMMITTED or ABORTED.",
      "A transaction that has not started to commit is aborted by this query."
    })
public final class OutcomeCommand implements Runnable {
  @Parameters(paramLabel = "ID", description = "Transaction id.")
  String idText;

  @Mixin ClientOptions clientOptions;

  @Override
  public void run() {
    TransactionId id = TransactionId.parse(idText);
    try (Database database = clientOptions.connect()) {
      Commits.printResult(clientOptions, id, database.getOutcome(id));
    }
  }
}
