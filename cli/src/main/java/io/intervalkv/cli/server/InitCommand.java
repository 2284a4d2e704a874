package io.intervalkv.cli.server;

import com.google.gson.JsonObject;
import io.intervalkv.cli.ClientOptions;
import io.intervalkv.cli.ConnectOptions;
import io.intervalkv.cli.ErrorReporter;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.protocol.ArgumentChecks;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.transport.formation.InitException;
import io.intervalkv.transport.netty.NettyInitializer;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    sortOptions = false,
    description =
        "Form a new cluster from waiting nodes, with their --initial-nodes, --shards and --replicas. Refused if any of them belongs to a cluster.")
public final class InitCommand implements Callable<Integer> {
  @Mixin ConnectOptions connectOptions = new ConnectOptions();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for nodes that are starting. Default: 120.")
  double timeoutSeconds = 120;

  @Option(
      names = "--for-restore",
      description = "Refuse applications until a restore has completed.")
  boolean isRestoreRequired;

  @Option(names = "--json", description = "Print the result as a JSON object.")
  boolean isJson;

  @Override
  public Integer call() {
    ArgumentChecks.checkRange("--timeout", timeoutSeconds, 0.001, 86_400);
    ConnectString nodes = ConnectString.parse(connectOptions.getConnectString());
    if (nodes.clusterId() != 0) {
      throw new IllegalArgumentException(
          "--connect has a cluster-id, but init forms a new cluster and chooses its id");
    }
    long clusterId;
    Duration timeout = Duration.ofMillis(Math.round(timeoutSeconds * 1000));
    try (NettyInitializer initializer = new NettyInitializer(nodes, timeout, isRestoreRequired)) {
      clusterId = initializer.awaitClusterId();
    } catch (InitException exception) {
      ErrorReporter.printError(String.valueOf(exception.getMessage()));
      return exception.getReason() == InitException.Reason.TIMEOUT
          ? ExitCode.UNAVAILABLE
          : ExitCode.FAILURE;
    }
    printResult(HexFormat.of().toHexDigits(clusterId), nodes.withClusterId(clusterId));
    return ExitCode.SUCCESS;
  }

  private void printResult(String clusterId, ConnectString connectString) {
    if (isJson) {
      JsonObject result = new JsonObject();
      result.addProperty("cluster_id", clusterId);
      result.addProperty("connect_string", connectString.toString());
      ClientOptions.printJson(result);
    } else {
      System.out.println("Formed cluster " + clusterId + ". Its connect string is:");
      System.out.println(connectString);
    }
  }
}
