package io.intervalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.intervalkv.testkit.EmbeddedCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class GatewayCommandTest {
  @AutoClose private static final EmbeddedCluster CLUSTER = EmbeddedCluster.start();

  /** The example's tests include lost commit messages and a gateway that is killed under load. */
  @Test
  void passesTheTestsOfTheNodeExample() {
    Path directory = Commands.PROJECT_ROOT.resolve("examples/node");
    assumeTrue(Files.exists(directory.resolve("node_modules")), "run 'npm ci' in " + directory);
    ProcessBuilder builder =
        Commands.createCommand()
            .command(List.of("node", "--test", "--test-reporter=tap"))
            .directory(directory.toFile());
    builder.environment().put("INTERVALKV_CONNECT", CLUSTER.getConnectString());
    CommandResult result = Commands.runProcess(builder);
    assertThat(result.exitCode()).as(result.getStdout() + result.stderr()).isZero();
    assertThat(result.getStdout()).contains("unknown outcomes", "# fail 0");
  }

  @Test
  void refusesAnAddressOtherThanLoopback() {
    Commands.runClient(CLUSTER.getConnectString(), "gateway", "--listen=0.0.0.0:7300")
        .assertError(ExitCode.USAGE_ERROR, "0.0.0.0:7300", "--insecure");
  }

  @Test
  void reportsAPortInUse() {
    String nodeAddress = CLUSTER.getConnectString();
    Commands.runClient(nodeAddress, "gateway", "--listen=" + nodeAddress)
        .assertError(ExitCode.FAILURE, "cannot listen on " + nodeAddress, "in use");
  }
}
