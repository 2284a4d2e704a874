package io.intervalkv.cli.node;

import io.intervalkv.admin.ConvergenceCheck;
import io.intervalkv.cli.ClientOptions;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.Database;
import io.intervalkv.protocol.cluster.NodeState;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description = "List, drain or remove the nodes of a cluster, or confirm a disk.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      NodeCommand.ListNodes.class,
      NodeCommand.Drain.class,
      NodeCommand.Remove.class,
      NodeCommand.Wait.class,
      ConfirmDiskCommand.class
    })
public final class NodeCommand {
  @Command(
      name = "list",
      sortOptions = false,
      description = "Print the nodes with their states, and the replica moves in progress.")
  static final class ListNodes implements Runnable {
    @Mixin ClientOptions clientOptions;

    @Override
    public void run() {
      try (Database database = clientOptions.connect()) {
        new NodeListing(database.getClusterStatus()).printListing(clientOptions.isJson);
      }
    }
  }

  @Command(
      name = "drain",
      sortOptions = false,
      description = "Move all replicas away from a node. It stays a member, and receives none.")
  static final class Drain implements Callable<Integer> {
    @Mixin NodeChange change;

    @Option(names = "--cancel", description = "End a drain, or a removal that has not finished.")
    boolean isCancelled;

    @Override
    public Integer call() throws InterruptedException {
      return change.changeState(isCancelled ? NodeState.ACTIVE : NodeState.DRAINING);
    }
  }

  @Command(
      name = "remove",
      sortOptions = false,
      description =
          "Move all replicas away from a running or dead node, and remove it permanently.")
  static final class Remove implements Callable<Integer> {
    @Mixin NodeChange change;

    @Override
    public Integer call() throws InterruptedException {
      return change.changeState(NodeState.REMOVING);
    }
  }

  @Command(
      name = "wait",
      sortOptions = false,
      description =
          "Wait until all replicas have caught up, none moves, and leaderships have returned. The next node can then be stopped.")
  static final class Wait implements Callable<Integer> {
    @Mixin ClientOptions clientOptions;
    @Mixin WaitOptions waitOptions;

    @Override
    public Integer call() throws InterruptedException {
      waitOptions.checkFlags();
      try (Database database = clientOptions.connect()) {
        ConvergenceCheck check = new ConvergenceCheck(ConvergenceCheck.DEFAULT_MAX_LEADER_DELAY);
        ClusterStatus status =
            waitOptions.waitUntilDone(
                database, sample -> check.findPendingWork(sample, System.nanoTime()));
        new NodeListing(status).printListing(clientOptions.isJson);
        return ExitCode.SUCCESS;
      }
    }
  }
}
