package io.intervalkv.cli;

import io.intervalkv.cli.access.GrantCommand;
import io.intervalkv.cli.access.GrantsCommand;
import io.intervalkv.cli.access.RevokeCommand;
import io.intervalkv.cli.data.AddCommand;
import io.intervalkv.cli.data.DeleteCommand;
import io.intervalkv.cli.data.GetCommand;
import io.intervalkv.cli.data.OutcomeCommand;
import io.intervalkv.cli.data.PutCommand;
import io.intervalkv.cli.data.ScanCommand;
import io.intervalkv.cli.feed.ChangesCommand;
import io.intervalkv.cli.feed.FeedCommand;
import io.intervalkv.cli.node.NodeCommand;
import io.intervalkv.cli.node.UpgradeCommand;
import io.intervalkv.cli.output.ServiceOutput;
import io.intervalkv.cli.server.ForegroundService;
import io.intervalkv.cli.server.GatewayCommand;
import io.intervalkv.cli.server.InitCommand;
import io.intervalkv.cli.server.ProxyCommand;
import io.intervalkv.cli.server.ServerCommand;
import io.intervalkv.cli.status.LocateCommand;
import io.intervalkv.cli.status.PinsCommand;
import io.intervalkv.cli.status.StatusCommand;
import io.intervalkv.cli.status.UndecidedCommand;
import io.intervalkv.cli.transfer.BackupCommand;
import io.intervalkv.cli.transfer.ExportCommand;
import io.intervalkv.cli.transfer.ImportCommand;
import io.intervalkv.cli.transfer.RestoreCommand;
import java.security.Security;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code intervalkv} command. A subcommand returns an {@link ExitCode}, or throws. */
@Command(
    name = "intervalkv",
    description = "A sharded, replicated, serializable key-value store.",
    versionProvider = VersionProvider.class,
    synopsisSubcommandLabel = "COMMAND")
public final class Main {
  /** The commands of the product, in the order of the help. */
  public static final List<Class<?>> SUBCOMMANDS =
      List.of(
          ClusterCommand.class,
          NodeCommand.class,
          UpgradeCommand.class,
          CertificatesCommand.class,
          GrantCommand.class,
          RevokeCommand.class,
          GrantsCommand.class,
          ServerCommand.class,
          InitCommand.class,
          ProxyCommand.class,
          GatewayCommand.class,
          GetCommand.class,
          PutCommand.class,
          DeleteCommand.class,
          AddCommand.class,
          ScanCommand.class,
          OutcomeCommand.class,
          FeedCommand.class,
          ChangesCommand.class,
          StatusCommand.class,
          LocateCommand.class,
          UndecidedCommand.class,
          PinsCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          ExportCommand.class,
          ImportCommand.class,
          ClassPathCommand.class);

  /** Commands whose result is their output. For the others, a failure would deny their effect. */
  private static final Set<String> QUERY_NAMES =
      Set.of(
          "status",
          "grants",
          "locate",
          "undecided",
          "outcome",
          "list",
          "wait",
          "check",
          "class-path",
          "verify",
          "simulate");

  /** Flags that make any command a query. */
  private static final Set<String> QUERY_FLAGS =
      Set.of("--check", "--verify-only", "--help", "-h", "--version");

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Print this help.")
  boolean isHelpRequested;

  @Option(names = "--version", versionHelp = true, description = "Print the version.")
  boolean isVersionRequested;

  private Main() {}

  public static void main(String[] arguments) {
    runAndExit(SUBCOMMANDS, arguments);
  }

  /** Runs the member of {@code subcommands} that {@code arguments} name, and ends the process. */
  public static void runAndExit(List<Class<?>> subcommands, String[] arguments) {
    limitNameCache();
    if (isService(arguments)) {
      ForegroundService.beginStartup();
      ServiceOutput.replaceStandardStreams();
    }
    int exitCode = runCommand(subcommands, arguments);
    ForegroundService.endStartup();
    ServiceOutput.awaitWrites();
    // bin/intervalkv sets this property, because a JVM that fails also exits with 1.
    System.exit(
        exitCode == ExitCode.KEY_ABSENT
            ? Integer.getInteger("intervalkv.absentExitCode", exitCode)
            : exitCode);
  }

  /** Decides before the arguments are parsed, because a signal can arrive at any time. */
  private static boolean isService(String[] arguments) {
    return arguments.length > 0
        && List.of("server", "proxy", "gateway").contains(arguments[0])
        && Arrays.stream(arguments)
            .map(argument -> argument.replaceFirst("(?i)=true$", ""))
            .noneMatch(QUERY_FLAGS::contains);
  }

  /** By default, the JVM keeps the old address of a host for 30 s, and a failed lookup for 10 s. */
  private static void limitNameCache() {
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
  }

  /** Like {@link #runAndExit}, but returns the exit code. */
  public static int runCommand(List<Class<?>> subcommands, String[] arguments) {
    try {
      CommandLine commandLine = new CommandLine(new Main());
      selectSubcommands(subcommands, arguments).forEach(commandLine::addSubcommand);
      return runCommand(commandLine, arguments);
    } catch (RuntimeException | Error failure) {
      return ErrorReporter.reportFailure(failure);
    }
  }

  /** Runs another top-level command with the parsing and error reporting of this one. */
  public static int runCommand(CommandLine commandLine, String[] arguments) {
    try {
      int exitCode = configureCommandLine(commandLine).execute(arguments);
      if (exitCode == ExitCode.SUCCESS && isQuery(commandLine) && System.out.checkError()) {
        ErrorReporter.printError("cannot write the output to stdout");
        return ExitCode.FAILURE;
      }
      return exitCode;
    } catch (Error error) {
      // The JVM's code for an uncaught error is 1, which means that a key is absent.
      return ErrorReporter.reportFailure(error);
    }
  }

  private static boolean isQuery(CommandLine commandLine) {
    CommandLine command = commandLine.getParseResult().asCommandLineList().getLast();
    return QUERY_NAMES.contains(command.getCommandName())
        || commandLine.getParseResult().asCommandLineList().stream()
            .flatMap(level -> level.getParseResult().matchedOptions().stream())
            .anyMatch(
                option ->
                    QUERY_FLAGS.contains(option.longestName())
                        && Boolean.TRUE.equals(option.getValue()));
  }

  private static CommandLine configureCommandLine(CommandLine commandLine) {
    return commandLine
        // A key or a value that starts with "@" is not the name of an argument file.
        .setExpandAtFiles(false)
        .setPosixClusteredShortOptionsAllowed(false)
        .setParameterExceptionHandler((exception, _) -> ErrorReporter.reportUsageError(exception))
        .setExecutionExceptionHandler(
            (exception, command, _) ->
                ErrorReporter.reportCommandFailure(command.getCommandName(), exception));
  }

  /** Building the models of all subcommands would take a third of the time of a {@code get}. */
  private static List<Class<?>> selectSubcommands(List<Class<?>> subcommands, String[] arguments) {
    for (Class<?> subcommand : subcommands) {
      if (arguments.length > 0
          && subcommand.getAnnotation(Command.class).name().equals(arguments[0])) {
        return List.of(subcommand);
      }
    }
    return subcommands;
  }
}
