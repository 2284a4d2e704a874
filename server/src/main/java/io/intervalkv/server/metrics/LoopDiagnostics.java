package io.intervalkv.server.metrics;

import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.diagnostics.SlowLog;
import java.time.Duration;

/** Where the components of one event loop report latencies. Nothing here affects the protocol. */
public record LoopDiagnostics(
    TransactionMetrics metrics, SlowLog slowLog, ProposalListeners proposals) {
  public LoopDiagnostics(TransactionMetrics metrics, SlowLog slowLog) {
    this(metrics, slowLog, new ProposalListeners());
  }

  public LoopDiagnostics(EventLoop loop, Duration slowThreshold) {
    this(new TransactionMetrics(), new SlowLog(loop, slowThreshold));
  }
}
