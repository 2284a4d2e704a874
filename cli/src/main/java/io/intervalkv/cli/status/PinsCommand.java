package io.intervalkv.cli.status;

import com.google.gson.JsonObject;
import io.intervalkv.cli.ClientOptions;
import io.intervalkv.cli.ErrorReporter;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.Database;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.client.status.PinDetails;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "pins",
    description = "List or release the pins of snapshots, which keep superseded rows on disk.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {PinsCommand.ListPins.class, PinsCommand.Release.class})
public final class PinsCommand {
  private PinsCommand() {}

  @Command(name = "list", sortOptions = false, description = "Print the pins, oldest first.")
  static final class ListPins implements Callable<Integer> {
    @Mixin ClientOptions clientOptions;

    @Override
    public Integer call() {
      ClusterStatus status;
      try (Database database = clientOptions.connect()) {
        status = database.getClusterStatus();
      }
      for (PinDetails pin : status.pins()) {
        if (clientOptions.isJson) {
          ClientOptions.printJson(createPinJson(pin));
        } else {
          System.out.printf(
              "%016x  age %d s  expires in %d s  on %d of %d shards%n",
              pin.pinId(),
              pin.ageMillis() / 1000,
              pin.remainingMillis() / 1000,
              pin.shardCount(),
              status.map().getDataShards().size());
        }
      }
      if (listSilentShardIds(status).isEmpty()) {
        return ExitCode.SUCCESS;
      }
      ErrorReporter.printError(
          "the list is incomplete, because the shards %s have no leader"
              .formatted(IdList.abbreviateIds(listSilentShardIds(status))));
      return ExitCode.UNAVAILABLE;
    }
  }

  @Command(
      name = "release",
      sortOptions = false,
      description = "End a pin. A backup, an export or an application that uses it then fails.")
  static final class Release implements Callable<Integer> {
    @Parameters(paramLabel = "PIN_ID", description = "An id that 'pins list' prints.")
    String pinIdText = "";

    @Mixin ClientOptions clientOptions;

    @Override
    public Integer call() {
      if (!pinIdText.matches("\\p{XDigit}{16}")) {
        throw new IllegalArgumentException(
            "PIN_ID \"" + pinIdText + "\" is not 16 hexadecimal digits");
      }
      long pinId = HexFormat.fromHexDigitsToLong(pinIdText);
      try (Database database = clientOptions.connect()) {
        ClusterStatus status = database.getClusterStatus();
        if (listSilentShardIds(status).isEmpty()
            && status.pins().stream().noneMatch(pin -> pin.pinId() == pinId)) {
          ErrorReporter.printError("no shard has the pin " + pinIdText);
          return ExitCode.FAILURE;
        }
        // A release ignores the version.
        database.openSnapshot(new SnapshotToken(status.map().getClusterId(), pinId, 1)).release();
      }
      if (clientOptions.isJson) {
        JsonObject fields = new JsonObject();
        fields.addProperty("pin_id", HexFormat.of().toHexDigits(pinId));
        fields.addProperty("released", true);
        ClientOptions.printJson(fields);
      }
      return ExitCode.SUCCESS;
    }
  }

  static JsonObject createPinJson(PinDetails pin) {
    JsonObject fields = new JsonObject();
    fields.addProperty("pin_id", HexFormat.of().toHexDigits(pin.pinId()));
    fields.addProperty("age_ms", pin.ageMillis());
    fields.addProperty("remaining_ms", pin.remainingMillis());
    fields.addProperty("shard_count", pin.shardCount());
    return fields;
  }

  private static List<Integer> listSilentShardIds(ClusterStatus status) {
    return status.getLeaderlessShardIds().stream()
        .filter(shardId -> shardId != status.map().getMetadataShard().shardId())
        .toList();
  }
}
