package io.intervalkv.cli.status;

import com.google.gson.Gson;
import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import io.intervalkv.cli.ClientOptions;
import io.intervalkv.cli.ErrorReporter;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.client.Database;
import io.intervalkv.client.UndecidedTransactions;
import io.intervalkv.protocol.ArgumentChecks;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.PrintableText;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "undecided",
    sortOptions = false,
    description = "List the transactions that hold keys, oldest first, without resolving them.")
public final class UndecidedCommand implements Callable<Integer> {
  @Option(
      names = "--min-age-ms",
      paramLabel = "MS",
      description = "Omit votes that are younger. Default: ${DEFAULT-VALUE}.")
  long minAgeMillis = 100;

  @Mixin ClientOptions clientOptions;

  @Override
  public Integer call() {
    ArgumentChecks.checkMinimum("--min-age-ms", minAgeMillis, 0);
    UndecidedTransactions result;
    try (Database database = clientOptions.connect()) {
      result = database.listUndecidedTransactions(Duration.ofMillis(minAgeMillis));
    }
    for (UndecidedTransactions.Entry entry : result.transactions()) {
      List<Integer> unavailableShardIds =
          entry.getParticipantShardIds().stream()
              .filter(result.errorsByShardId()::containsKey)
              .toList();
      if (clientOptions.isJson) {
        printJson(entry, unavailableShardIds);
      } else {
        printText(entry, unavailableShardIds);
      }
    }
    if (result.omittedVoteCount() > 0) {
      ErrorReporter.printError(result.omittedVoteCount() + " younger votes are omitted");
    }
    if (result.errorsByShardId().isEmpty()) {
      return ExitCode.SUCCESS;
    }
    ErrorReporter.printError(
        "the list is incomplete, because the shards %s did not answer: %s"
            .formatted(
                IdList.abbreviateIds(result.errorsByShardId().keySet()),
                result.errorsByShardId().values().iterator().next()));
    return ExitCode.UNAVAILABLE;
  }

  private static void printText(
      UndecidedTransactions.Entry entry, List<Integer> unavailableShardIds) {
    System.out.printf(
        "%s  age %d ms%s  participants %s%s%n",
        entry.id(),
        entry.getAgeMillis(),
        entry.getTag().isEmpty() ? "" : "  tag " + entry.getTag(),
        IdList.abbreviateIds(entry.getParticipantShardIds()),
        unavailableShardIds.isEmpty()
            ? ""
            : "  unavailable " + IdList.abbreviateIds(unavailableShardIds));
    entry
        .votesByShardId()
        .forEach(
            (shardId, vote) ->
                System.out.printf(
                    "  shard %d  %s  %d waiters  keys %s%n",
                    shardId,
                    vote.isResolving() ? "resolving" : "voted",
                    vote.waiterCount(),
                    vote.keys().stream()
                        .map(PrintableText::abbreviateKey)
                        .collect(Collectors.joining(" "))));
  }

  private static void printJson(
      UndecidedTransactions.Entry entry, List<Integer> unavailableShardIds) {
    Gson gson = new Gson();
    JsonArray votes = new JsonArray();
    entry
        .votesByShardId()
        .forEach(
            (shardId, vote) -> {
              JsonObject voteFields = new JsonObject();
              voteFields.addProperty("shard_id", shardId);
              voteFields.addProperty("resolving", vote.isResolving());
              voteFields.addProperty("waiter_count", vote.waiterCount());
              voteFields.add(
                  "keys", gson.toJsonTree(vote.keys().stream().map(Key::toString).toList()));
              votes.add(voteFields);
            });
    JsonObject fields = new JsonObject();
    fields.addProperty("id", entry.id().toString());
    fields.addProperty("age_ms", entry.getAgeMillis());
    fields.addProperty("tag", entry.getTag().getText());
    fields.add("participant_shard_ids", gson.toJsonTree(entry.getParticipantShardIds()));
    fields.add("unavailable_shard_ids", gson.toJsonTree(unavailableShardIds));
    fields.add("votes", votes);
    ClientOptions.printJson(fields);
  }
}
