package io.intervalkv.cli.status;

import io.intervalkv.client.status.NodeDetails;
import io.intervalkv.protocol.message.CounterNames;
import java.util.Optional;

/** What an operator must know before confirming the disk of a node that did not close its log. */
public final class LogTailWarning {
  private LogTailWarning() {}

  public static Optional<String> findWarning(NodeDetails status) {
    return status.counters().getOrDefault(CounterNames.UNVERIFIED_LOG_TAILS, 0L) == 0
        ? Optional.empty()
        : Optional.of(
            "Its log has no record of a clean stop, and its tail after the last valid write was discarded. After a power loss or an upgrade, a damaged tail looks the same, and may have held commits");
  }
}
