package io.intervalkv.cli;

import io.intervalkv.testkit.EmbeddedCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class GatewayCommandTest {
  @AutoClose private static final EmbeddedCluster CLUSTER = EmbeddedCluster.start();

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
