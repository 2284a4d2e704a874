package io.intervalkv.server.metadata;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.message.ContendedKey;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.statemachine.LeaderService;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.server.statemachine.Responder;
import java.util.List;

/**
 * The leader of the metadata shard. It passes membership requests to the {@link MapEditor}, and
 * computes the resolved watermark at the root of the {@link WatermarkTree}.
 *
 * <p>It also spreads the highest logged time. A logged time never decreases, so after a clock error
 * on some nodes their shards would otherwise stay ahead, and reject the ids that the others accept.
 */
final class MetadataService implements LeaderService {
  private final WatermarkTree tree;
  private final LoopContext context;
  private final MapEditor editor;
  private final Runnable stopCallback;

  MetadataService(LoopContext context, MapEditor editor, Runnable stopCallback) {
    this.stopCallback = stopCallback;
    this.editor = editor;
    this.context = context;
    this.tree = new WatermarkTree(context.getClusterMap(), ClusterMap.METADATA_SHARD_ID);
  }

  @Override
  public void handleRequest(Request request, Responder responder) {
    if (request instanceof Request.ReportResolved report) {
      tree.recordReport(report);
      tree.visitSilentChildren(context.getEventLoop().getMonotonicNanos(), context::reportOutage);
      context.observeLoggedTime(report.loggedMicros());
      responder.sendReply(
          new Reply.WatermarkReply(tree.computeMinimumMicros(), context.getPastClusterMicros()));
    } else if (request instanceof Request.MembershipRequest change) {
      editor.handleRequest(change, responder);
    } else if (request.hasReply()) {
      responder.sendReply(
          new Reply.Failure(
              ErrorCode.INVALID_REQUEST,
              "the metadata shard does not serve " + request.getClass().getSimpleName()));
    }
  }

  @Override
  public void handleConnectionClosed(long connectionId) {}

  @Override
  public long getMaxUndecidedMillis() {
    return 0;
  }

  @Override
  public List<ContendedKey> getContendedKeys() {
    return List.of();
  }

  @Override
  public void stop() {
    editor.stop();
    stopCallback.run();
  }
}
