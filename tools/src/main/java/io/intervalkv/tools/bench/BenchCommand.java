package io.intervalkv.tools.bench;

import picocli.CommandLine.Command;

/** Groups the workloads. */
@Command(
    name = "bench",
    description = "Run a workload, measure it and verify the data.",
    synopsisSubcommandLabel = "WORKLOAD",
    commandListHeading = "Workloads:%n",
    subcommands = {
      ReservationCommand.class,
      HotKeyCommand.class,
      DocumentsCommand.class,
      OperationsCommand.class,
      PlotCommand.class
    })
public final class BenchCommand {}
