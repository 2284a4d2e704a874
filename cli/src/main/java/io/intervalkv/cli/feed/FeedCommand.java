package io.intervalkv.cli.feed;

import com.google.gson.JsonObject;
import io.intervalkv.cli.ClientOptions;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.client.ChangeFeeds;
import io.intervalkv.client.Database;
import io.intervalkv.client.FeedDetails;
import io.intervalkv.protocol.ArgumentChecks;
import io.intervalkv.protocol.FeedLimits;
import io.intervalkv.protocol.FeedNamespaces;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "feed",
    description = "Create, list or delete change feeds.",
    subcommands = {FeedCommand.Create.class, FeedCommand.ListFeeds.class, FeedCommand.Delete.class})
public final class FeedCommand {
  @Command(
      name = "create",
      sortOptions = false,
      description = "Record the changes of a namespace from now on, or set its feed's retention.")
  static final class Create implements Callable<Integer> {
    @Mixin FeedOptions feedOptions;

    @Option(
        names = "--retention",
        paramLabel = "SECONDS",
        description = "How long a change stays readable. Default: 86400. At most 30 days.")
    long retentionSeconds = ChangeFeeds.DEFAULT_RETENTION.toSeconds();

    @Mixin ClientOptions clientOptions;

    @Override
    public Integer call() {
      ArgumentChecks.checkRange(
          "--retention",
          retentionSeconds,
          1,
          TimeUnit.MICROSECONDS.toSeconds(FeedLimits.MAX_RETENTION_MICROS));
      String namespace = feedOptions.getNamespace();
      try (Database database = clientOptions.connect()) {
        database.getFeeds().createFeed(namespace, Duration.ofSeconds(retentionSeconds));
      }
      return printResult(clientOptions, namespace, retentionSeconds);
    }
  }

  @Command(name = "list", sortOptions = false, description = "Print one line per feed.")
  static final class ListFeeds implements Callable<Integer> {
    @Mixin ClientOptions clientOptions;

    @Override
    public Integer call() {
      try (Database database = clientOptions.connect()) {
        database.getFeeds().listFeeds().forEach(this::printFeed);
      }
      return ExitCode.SUCCESS;
    }

    private void printFeed(FeedDetails feed) {
      JsonObject fields = new JsonObject();
      fields.addProperty("retention_seconds", feed.retention().toSeconds());
      fields.addProperty("start_version", feed.startVersion());
      fields.addProperty("watermark", feed.watermark());
      fields.addProperty("size_bytes", feed.sizeBytes());
      fields.addProperty("on_all_shards", feed.isOnAllShards());
      if (clientOptions.isJson) {
        fields.addProperty("namespace", feed.namespace());
        ClientOptions.printJson(fields);
      } else {
        StringBuilder text =
            new StringBuilder(FeedNamespaces.describeNamespace(feed.namespace()) + ":");
        fields
            .asMap()
            .forEach((name, value) -> text.append(' ').append(name).append('=').append(value));
        System.out.println(text);
      }
    }
  }

  @Command(
      name = "delete",
      sortOptions = false,
      description = "Delete the feed of a namespace, with its recorded changes.")
  static final class Delete implements Callable<Integer> {
    @Mixin FeedOptions feedOptions;
    @Mixin ClientOptions clientOptions;

    @Override
    public Integer call() {
      String namespace = feedOptions.getNamespace();
      try (Database database = clientOptions.connect()) {
        database.getFeeds().deleteFeed(namespace);
      }
      return printResult(clientOptions, namespace, 0);
    }
  }

  private static int printResult(ClientOptions options, String namespace, long retentionSeconds) {
    String subject = FeedNamespaces.describeNamespace(namespace);
    if (options.isJson) {
      JsonObject fields = new JsonObject();
      fields.addProperty("namespace", namespace);
      fields.addProperty("retention_seconds", retentionSeconds);
      ClientOptions.printJson(fields);
    } else if (retentionSeconds == 0) {
      System.out.println("There is now no feed of " + subject + ".");
    } else {
      System.out.println(
          "The feed of " + subject + " keeps changes for " + retentionSeconds + " s.");
    }
    return ExitCode.SUCCESS;
  }
}
