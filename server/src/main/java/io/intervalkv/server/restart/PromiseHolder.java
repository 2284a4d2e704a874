package io.intervalkv.server.restart;

import io.intervalkv.protocol.message.PromiseStatus;
import io.intervalkv.raft.RaftReplica;
import io.intervalkv.server.peer.Peer;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.server.peer.Promise;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Holds the promises that other members have made to one replica, and fences their processes after
 * a restart. The promises are in memory only, since a disk could be rolled back. See {@link
 * Promiser}.
 */
final class PromiseHolder {
  /** A fence stays in the credential for this long after the restarted process has last asked. */
  private static final long FENCE_USE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final class HeldPromise {
    final Promise promise;
    final @Nullable ArbiterClient arbiter;
    PromiseStatus status = PromiseStatus.HELD;
    long useEndNanos;

    HeldPromise(Promise promise, @Nullable ArbiterClient arbiter) {
      this.promise = promise;
      this.arbiter = arbiter;
    }
  }

  private final int shardId;
  private final RaftReplica raft;
  private final RestartCheck.Host host;

  /** The latest promise of each member. A released one stays, to reject its delayed copies. */
  private final Map<Integer, HeldPromise> promisesByMemberId = new TreeMap<>();

  private boolean isFenceInUse;

  PromiseHolder(int shardId, RaftReplica raft, RestartCheck.Host host) {
    this.shardId = shardId;
    this.raft = raft;
    this.host = host;
  }

  void tick() {
    if (isFenceInUse) {
      publishFences();
    }
  }

  /** Sends no reply while this log lags behind the promise, or names another process. */
  void handleUpdate(Peer sender, PeerFrame.PromiseUpdate update) {
    Promise promise = update.promise();
    int memberId = sender.getEndpoint();
    if (promise.witnessIncarnation() != raft.getIncarnation()) {
      sendReply(sender, promise, PromiseStatus.UNKNOWN);
      return;
    }
    if (promise.incarnation() != raft.getMembership().getIncarnation(memberId)) {
      return;
    }
    HeldPromise held = findPromise(memberId);
    if (held == null
        || held.promise.incarnation() != promise.incarnation()
        || (held.status != PromiseStatus.FENCED
            && held.promise.sequenceNumber() < promise.sequenceNumber())) {
      if (!update.isRelease() && raft.getLastPosition().isBehind(promise.position())) {
        return;
      }
      held =
          new HeldPromise(
              promise,
              promise.hasArbiter()
                  ? new ArbiterClient(
                      host, promise.arbiterNodeId(), shardId, memberId, promise.ticketId())
                  : null);
      promisesByMemberId.put(memberId, held);
    } else if (held.promise.sequenceNumber() > promise.sequenceNumber()) {
      return;
    }
    if (held.status == PromiseStatus.HELD && update.isRelease()) {
      held.status = PromiseStatus.RELEASED;
    } else if (held.status == PromiseStatus.HELD && held.arbiter != null) {
      held.arbiter.recordArbiterTime(update.minArbiterNanos());
    }
    sendReply(sender, promise, held.status);
  }

  /** Fences the earlier process of {@code sender}, unless that may have been released. */
  void handleFenceRequest(Peer sender) {
    HeldPromise held = findPromise(sender.getEndpoint());
    if (held == null || held.status == PromiseStatus.RELEASED) {
      return;
    }
    if (held.status == PromiseStatus.FENCED || held.arbiter == null) {
      useFence(sender, held);
    } else if (held.arbiter.isIdle()) {
      held.arbiter.requestStatus(
          PromiseStatus.FENCED,
          status -> {
            if (status == PromiseStatus.FENCED
                && held.status == PromiseStatus.HELD
                && held.equals(findPromise(sender.getEndpoint()))) {
              useFence(sender, held);
            }
          });
    }
  }

  private void useFence(Peer sender, HeldPromise held) {
    if (held.status != PromiseStatus.FENCED) {
      host.countEvent("promises_fenced");
    }
    held.status = PromiseStatus.FENCED;
    held.useEndNanos = host.getEventLoop().getMonotonicNanos() + FENCE_USE_NANOS;
    publishFences();
    sendReply(sender, held.promise, PromiseStatus.FENCED);
  }

  private void publishFences() {
    long nowNanos = host.getEventLoop().getMonotonicNanos();
    List<Long> incarnations =
        promisesByMemberId.values().stream()
            .filter(held -> held.status == PromiseStatus.FENCED && nowNanos < held.useEndNanos)
            .filter(this::isForPresentAdmission)
            .map(held -> held.promise.incarnation())
            .toList();
    isFenceInUse = !incarnations.isEmpty();
    raft.setFencedIncarnations(incarnations);
  }

  private @Nullable HeldPromise findPromise(int memberId) {
    HeldPromise held = promisesByMemberId.get(memberId);
    return held != null && isForPresentAdmission(held) ? held : null;
  }

  private boolean isForPresentAdmission(HeldPromise held) {
    return held.promise.witnessIncarnation() == raft.getIncarnation();
  }

  private void sendReply(Peer receiver, Promise promise, PromiseStatus status) {
    receiver.sendFrame(
        new PeerFrame.PromiseReply(
            shardId, promise.incarnation(), promise.sequenceNumber(), status));
  }
}
