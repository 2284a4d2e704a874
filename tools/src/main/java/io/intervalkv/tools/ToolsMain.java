package io.intervalkv.tools;

import io.intervalkv.cli.Main;
import io.intervalkv.cli.node.NodeCommand;
import io.intervalkv.cli.transfer.ImportCommand;
import io.intervalkv.tools.bench.BenchCommand;
import io.intervalkv.tools.bench.DemoCommand;
import java.util.ArrayList;
import java.util.List;

/** The main class of the tool commands, and of the top-level help, which lists all commands. */
public final class ToolsMain {
  private ToolsMain() {}

  public static void main(String[] arguments) {
    List<Class<?>> subcommands = new ArrayList<>(Main.SUBCOMMANDS);
    subcommands.addFirst(DemoCommand.class);
    subcommands.add(subcommands.indexOf(NodeCommand.class) + 1, SimulateCommand.class);
    subcommands.addAll(
        subcommands.indexOf(ImportCommand.class) + 1,
        List.of(BenchCommand.class, VerifyCommand.class));
    Main.runAndExit(subcommands, arguments);
  }
}
