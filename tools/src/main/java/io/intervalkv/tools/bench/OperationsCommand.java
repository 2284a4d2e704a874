package io.intervalkv.tools.bench;

import io.intervalkv.bench.operations.OperationsBenchmark;
import io.intervalkv.bench.operations.OperationsResult;
import io.intervalkv.cli.ExitCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "operations",
    sortOptions = false,
    description =
        "Time single calls on small and large values, through the blocking client, the asynchronous"
            + " client, the gateway and the command line. The cases share --seconds. Writes only to the namespace '"
            + OperationsBenchmark.NAMESPACE
            + "'. Exits with 6 after a wrong result.")
final class OperationsCommand implements Callable<Integer> {
  @Mixin WorkloadOptions options;

  @Option(names = "--no-command-line", description = "Omit the command line.")
  boolean omitsCommandLine;

  @Override
  public Integer call() throws IOException, InterruptedException {
    OperationsResult result =
        OperationsBenchmark.runBenchmark(
            new OperationsBenchmark.Settings(
                options.selectCluster(),
                omitsCommandLine ? null : findLauncher(),
                options.warmupSeconds,
                options.seconds),
            System.err::println);
    System.out.print(options.isJson ? result.formatJson() + "\n" : result.formatText());
    return result.violationCount() == 0 ? ExitCode.SUCCESS : ExitCode.VIOLATION;
  }

  private static Path findLauncher() {
    String path = System.getProperty("intervalkv.launcher");
    if (path == null) {
      throw new IllegalArgumentException(
          "start this command with bin/intervalkv, or add --no-command-line");
    }
    return Path.of(path);
  }
}
