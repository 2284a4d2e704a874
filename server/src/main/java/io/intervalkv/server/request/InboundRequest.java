package io.intervalkv.server.request;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.runtime.IntrusiveList;
import io.intervalkv.server.statemachine.PrepareUpload;
import io.intervalkv.server.statemachine.Responder;
import io.intervalkv.transport.diagnostics.Blocker;
import io.intervalkv.transport.diagnostics.Phase;
import org.jspecify.annotations.Nullable;

/** A received request. While it is unanswered, it is in at most one list. */
public class InboundRequest extends IntrusiveList.Node<InboundRequest> implements Responder {
  private final RequestFrame frame;
  private final int frameBytes;

  /** What the request adds to the unanswered bytes of its loop. */
  final int countedBytes;

  // Copies, which spare the reply a cache miss on the frame and its request.
  private final long requestId;
  private final long restoreRunId;
  private final boolean hasReply;

  private final ClientConnection connection;
  private boolean isAnswered;
  TransferQueue.@Nullable Transfer transfer;
  boolean isLatencySample;
  boolean isSmallPrepare;

  /** The small prepares that were pending on the loop when this one arrived. */
  int earlierPrepareCount;

  private boolean isBlocked;
  private boolean isWaitingForIntent;

  InboundRequest(
      RequestFrame frame, int frameBytes, int countedBytes, ClientConnection connection) {
    this.frame = frame;
    this.frameBytes = frameBytes;
    this.countedBytes = countedBytes;
    this.requestId = frame.requestId();
    this.restoreRunId = frame.restoreRunId();
    this.hasReply = frame.request().hasReply();
    this.connection = connection;
  }

  /** Returns a copy that replaces this responder, so that a stopped leader's reply is ignored. */
  public InboundRequest detachResponder() {
    markAnswered();
    return createSuccessor();
  }

  private void markAnswered() {
    isAnswered = true;
    releaseTransfer();
    setWaitingForIntent(false);
    if (isBlocked) {
      isBlocked = false;
      connection.getBlockedRequests().removeRequest(countedBytes);
    }
    if (isSmallPrepare) {
      connection.getAdmission().finishPrepare();
    }
  }

  @Override
  public boolean tryMarkLeaderless() {
    if (isSmallPrepare) {
      isSmallPrepare = false;
      connection.getAdmission().finishPrepare();
    }
    if (isLatencySample) {
      isLatencySample = false;
      connection.getTransfers().cancelLatencySample();
    }
    return !hasReply || tryMarkBlocked();
  }

  InboundRequest createSuccessor() {
    return new InboundRequest(frame, frameBytes, countedBytes, connection);
  }

  public RequestFrame getFrame() {
    return frame;
  }

  public boolean isForwarded() {
    return frame.assertedOrigin() != null;
  }

  public RequestOrigin getOrigin() {
    return connection.getOrigin(frame);
  }

  public boolean hasReply() {
    return hasReply;
  }

  @Override
  public void sendReply(Reply reply) {
    sendEncodedReply(reply);
  }

  /** Sends the first reply and ignores later ones, such as those of a stopped leader. */
  @Override
  public void sendEncodedReply(Encodable reply) {
    if (isAnswered) {
      return;
    }
    markAnswered();
    removeFromList();
    if (hasReply()) {
      connection.completeRequest(this, requestId, reply);
    }
  }

  @Override
  public long getConnectionId() {
    return connection.getConnectionId();
  }

  @Override
  public long getMapEpoch() {
    return frame.mapEpoch();
  }

  @Override
  public long getRestoreRunId() {
    return restoreRunId;
  }

  @Override
  public void reserveValueBytes(int valueBytes, Runnable lookup) {
    if (!isAnswered) {
      LargeTransfers transfers = getConnection().getTransfers();
      TransferQueue queue =
          valueBytes < transfers.minLargeBytes ? transfers.smallReads : transfers.reads;
      queue.addTransfer(this, getReadRank(), valueBytes, lookup);
    }
  }

  @Override
  public boolean tryMarkBlocked() {
    if (!isAnswered && !isBlocked) {
      isBlocked = connection.getBlockedRequests().tryAddRequest(countedBytes);
    }
    return isBlocked;
  }

  @Override
  public void startIntentWait() {
    setWaitingForIntent(hasReply && !isAnswered && !isBlocked);
  }

  @Override
  public void endPhase(Phase phase, @Nullable Blocker blocker) {
    if (phase == Phase.INTENT_WAIT) {
      setWaitingForIntent(false);
    }
  }

  private void setWaitingForIntent(boolean isWaiting) {
    if (isWaiting != isWaitingForIntent) {
      isWaitingForIntent = isWaiting;
      connection.getBlockedRequests().addIntentWaiters(isWaiting ? 1 : -1);
    }
  }

  @Override
  public void reservePage(Runnable lookup) {
    if (!isAnswered) {
      getConnection().getTransfers().pages.addTransfer(this, getReadRank(), 1, lookup);
    }
  }

  /** All loops prefer the same transactions, so that these get all their values. */
  private long getReadRank() {
    return frame.priority() == RequestFrame.ADMITTED ? Long.MIN_VALUE : -frame.priority();
  }

  @Override
  public void reservePrepare() {
    getConnection().getTransfers().addReservation(this);
  }

  @Override
  public @Nullable PrepareUpload findUpload(AttemptId id) {
    return getConnection().getTransfers().uploads.findUpload(id);
  }

  /** Includes the weight of the keys of a prepare. */
  int getFrameBytes() {
    return frameBytes;
  }

  ClientConnection getConnection() {
    return connection;
  }

  void releaseTransfer() {
    if (transfer != null) {
      transfer.releaseBytes();
      transfer = null;
    }
    if (isLatencySample) {
      isLatencySample = false;
      getConnection().getTransfers().finishLatencySample();
    }
  }
}
