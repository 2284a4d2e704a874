package io.intervalkv.transport.netty;

import io.intervalkv.protocol.ArgumentChecks;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;

/**
 * The settings of a {@link NettyProxy}.
 *
 * @param isListenerPlaintext whether the TLS directory of {@code cluster} applies only to the nodes
 * @param isInsecure whether a plaintext listener may be reachable from other machines
 */
public record ProxySettings(
    NodeAddress listenAddress,
    ConnectString cluster,
    boolean isListenerPlaintext,
    boolean isInsecure,
    int loopCount) {
  public ProxySettings {
    ArgumentChecks.checkRange("--loops", loopCount, 1, Endpoints.MAX_LOOP_COUNT);
  }

  public static int getDefaultLoopCount() {
    return Math.max(1, Math.min((Runtime.getRuntime().availableProcessors() + 1) / 3, 8));
  }
}
