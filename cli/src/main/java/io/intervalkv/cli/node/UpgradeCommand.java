package io.intervalkv.cli.node;

import io.intervalkv.cli.ClientOptions;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.tooling.ToolAccess;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.FormatState;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "upgrade",
    description = "Print the builds of a cluster, or end a rolling upgrade.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {UpgradeCommand.Status.class, UpgradeCommand.Finalize.class})
public final class UpgradeCommand {
  @Command(
      name = "status",
      sortOptions = false,
      description = "Print each node's build, and the active format version.")
  static final class Status implements Runnable {
    @Mixin ClientOptions clientOptions;

    @Override
    public void run() {
      try (Database database = clientOptions.connect()) {
        new UpgradeListing(database.getClusterStatus()).printListing(clientOptions.isJson);
      }
    }
  }

  @Command(
      name = "finalize",
      sortOptions = false,
      description = "Activate the newest format version. No node can be rolled back afterwards.")
  static final class Finalize implements Callable<Integer> {
    @Mixin ClientOptions clientOptions;
    @Mixin WaitOptions waitOptions;

    @Override
    public Integer call() throws InterruptedException {
      waitOptions.checkFlags();
      try (Database database = clientOptions.connect()) {
        ClusterStatus status = database.getClusterStatus();
        UpgradeListing listing = new UpgradeListing(status);
        int version = listing.getTargetVersion();
        String obstacle = listing.findObstacle();
        if (obstacle != null) {
          throw new DatabaseException("nothing was finalized: " + obstacle);
        }
        long startEpoch = ToolAccess.getAccess(database).startFinalization(version).getEpoch();
        status =
            waitOptions.waitUntilDone(
                database, sample -> findPendingWork(sample.map(), version, startEpoch));
        new UpgradeListing(status).printListing(clientOptions.isJson);
        return ExitCode.SUCCESS;
      }
    }
  }

  static Optional<String> findPendingWork(ClusterMap map, int version, long startEpoch) {
    FormatState format = map.getFormat();
    if (format.activeVersion() >= version) {
      return Optional.empty();
    }
    if (map.getEpoch() >= startEpoch && !format.isFinalizing()) {
      throw new DatabaseException(
          "the finalization was cancelled, because a member did not confirm it. Format version %d stays active; see 'intervalkv upgrade status'"
              .formatted(format.activeVersion()));
    }
    return Optional.of(
        "%d of %d members have confirmed"
            .formatted(format.confirmedNodeIds().size(), map.getNodes().size()));
  }
}
