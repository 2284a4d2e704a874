package io.intervalkv.cli;

import com.google.gson.GsonBuilder;
import com.google.gson.JsonObject;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.protocol.ArgumentChecks;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags of the commands that send requests to a cluster. */
public final class ClientOptions {
  @Mixin ConnectOptions connectOptions = new ConnectOptions();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "Timeout for connecting, and then for the request. Default: 10.")
  double timeoutSeconds = 10;

  @Option(names = "--json", description = "Print one JSON object per result.")
  public boolean isJson;

  /** Returns the value of {@code --connect}, with the TLS directory. */
  public String getConnectString() {
    return connectOptions.getConnectString();
  }

  public Duration getTimeout() {
    ArgumentChecks.checkRange("--timeout", timeoutSeconds, 0.001, 86_400);
    return Duration.ofMillis(Math.round(timeoutSeconds * 1000));
  }

  public Database connect() {
    Duration timeout = getTimeout();
    Duration statusTimeout =
        Collections.min(List.of(timeout, DatabaseOptions.DEFAULT.statusTimeout()));
    return Database.connect(
        getConnectString(),
        new DatabaseOptions(timeout, timeout, statusTimeout).withAdministrativeSession());
  }

  public static void printJson(JsonObject object) {
    System.out.println(
        new GsonBuilder().serializeNulls().disableHtmlEscaping().create().toJson(object));
  }
}
