package io.intervalkv.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.server.metrics.LoopDiagnostics;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.diagnostics.SlowLog;
import io.intervalkv.transport.testing.ManualEventLoop;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReplyBacklogTest {
  private static final long MAX_BYTES = 1 << 20;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ReplyBacklog backlog = new ReplyBacklog(loop, MAX_BYTES);
  private final RequestDispatcher dispatcher =
      new RequestDispatcher(
          loop,
          new RequestLimits(4, 1 << 20, 32 << 10, 2 << 20),
          new LoopDiagnostics(loop, SlowLog.DEFAULT_THRESHOLD));
  private long queuedBytes = 64 << 10;
  private int inspectionCount;

  @Test
  void detectsOverflowWithoutVisitingAllConnectionsForEachRequest() {
    for (int count = 1; count <= 1000; count++) {
      ClientConnection connection = new ClientConnection(dispatcher, new SlowConnection(), count);
      backlog.addReply(connection, 0, queuedBytes);
      assertThat(backlog.isOverflowing(connection)).isEqualTo(count * queuedBytes >= 2 * MAX_BYTES);
    }
    assertThat(inspectionCount).isLessThan(2000);
  }

  @Test
  void endsOverflowSoonAfterTheRepliesHaveDrained() {
    ClientConnection connection = new ClientConnection(dispatcher, new SlowConnection(), 1);
    queuedBytes = 2 * MAX_BYTES;
    backlog.addReply(connection, 0, queuedBytes);
    assertThat(backlog.isOverflowing(connection)).isTrue();

    queuedBytes = MAX_BYTES;
    loop.advanceTime(Duration.ofMillis(1));
    assertThat(backlog.isOverflowing(connection)).isFalse();
  }

  private final class SlowConnection implements Connection {
    @Override
    public void send(Encodable frame) {}

    @Override
    public RequestOrigin getOrigin() {
      return RequestOrigin.createUnauthenticated(1);
    }

    @Override
    public long getQueuedBytes() {
      inspectionCount++;
      return queuedBytes;
    }

    @Override
    public void close() {}
  }
}
