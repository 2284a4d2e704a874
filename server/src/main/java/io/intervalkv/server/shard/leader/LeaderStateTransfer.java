package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.shard.concurrency.EffectiveRoundTrip;
import io.intervalkv.server.shard.concurrency.KeyTable;
import io.intervalkv.server.shard.concurrency.RangeTable;
import io.intervalkv.server.shard.concurrency.VersionBounds;
import io.intervalkv.server.statemachine.LeaderState;
import io.intervalkv.server.statemachine.ReadVersions;
import io.intervalkv.server.statemachine.Responder;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Copies the {@link LeaderState} out of a stopped leader, and into one that has yet to serve. */
final class LeaderStateTransfer {
  /** Intents are advisory, so those beyond this size are dropped rather than delay the transfer. */
  private static final int MAX_INTENT_BYTES = 256 << 10;

  /** An inherited claim only keeps the position of its request, which the client sends again. */
  private static final Responder NO_RESPONDER =
      new Responder() {
        @Override
        public void sendReply(Reply reply) {}

        @Override
        public long getConnectionId() {
          return Long.MAX_VALUE;
        }

        @Override
        public long getMapEpoch() {
          return 0;
        }
      };

  private final VersionBounds bounds;
  private final KeyTable keys;
  private final RangeTable ranges;
  private final EffectiveRoundTrip roundTrip;
  private final RecoveryService recovery;
  private final IntentTable intents;
  private final SharedIntents sharedIntents;

  LeaderStateTransfer(
      VersionBounds bounds,
      KeyTable keys,
      RangeTable ranges,
      EffectiveRoundTrip roundTrip,
      RecoveryService recovery,
      IntentTable intents,
      SharedIntents sharedIntents) {
    this.bounds = bounds;
    this.keys = keys;
    this.ranges = ranges;
    this.roundTrip = roundTrip;
    this.recovery = recovery;
    this.intents = intents;
    this.sharedIntents = sharedIntents;
  }

  LeaderState exportState() {
    return new LeaderState(
        new ReadVersions(
            keys.copyReadVersions(), ranges.copyReadVersions(), bounds.getShardReadVersion()),
        roundTrip.getMeanUndecidedNanos(),
        recovery.listVoteTimeouts(),
        limitSize(exportIntents()),
        limitSize(
            intents.getQueues().entrySet().stream()
                .map(entry -> exportQueue(entry.getKey(), entry.getValue()))));
  }

  /** The other readers of shared intents follow all holders, whom they join on the successor. */
  private Stream<LeaderState.Intents> exportIntents() {
    List<IntentOwner> owners = intents.listLiveOwners();
    Map<IntentOwner, List<Key>> keysByReader = sharedIntents.groupKeysByReader();
    return Stream.concat(
        owners.stream().map(this::exportOwner),
        owners.stream()
            .filter(keysByReader::containsKey)
            .map(reader -> exportReader(reader, keysByReader.getOrDefault(reader, List.of()))));
  }

  private LeaderState.Intents exportOwner(IntentOwner owner) {
    List<Key> claimedKeys =
        owner.listClaimedKeys().stream()
            .sorted(Comparator.comparing(sharedIntents::isShared))
            .toList();
    int plainKeyCount =
        owner.isTentative()
            ? claimedKeys.size()
            : (int) claimedKeys.stream().filter(sharedIntents::isShared).count();
    return new LeaderState.Intents(
        createClaim(owner, plainKeyCount),
        claimedKeys,
        owner.ranges,
        keys.computeForeignReadVersion(claimedKeys));
  }

  /** If the holder has expired, {@code reader} replaces it, and so all promises must bind it. */
  private LeaderState.Intents exportReader(IntentOwner reader, List<Key> sharedKeys) {
    return new LeaderState.Intents(
        createClaim(reader, sharedKeys.size()),
        sharedKeys,
        List.of(),
        keys.computeReadVersion(sharedKeys));
  }

  private static IntentClaim createClaim(IntentOwner owner, int plainKeyCount) {
    return new IntentClaim(
        owner.getOwnerId(),
        owner.getStartMicros(),
        owner.isRenewed,
        IntentClaim.ReadMode.NEVER,
        false,
        0,
        0,
        plainKeyCount);
  }

  private static LeaderState.Queue exportQueue(Key key, IntentQueue queue) {
    return new LeaderState.Queue(
        key,
        queue.estimateWaitNanos(0, false),
        queue.estimateWaitNanos(0, true),
        queue.waiters.stream()
            .filter(waiter -> !waiter.owner.isReleased && !waiter.isTentative())
            .map(waiter -> removeRead(waiter.claim))
            .distinct()
            .toList());
  }

  private static IntentClaim removeRead(IntentClaim claim) {
    return new IntentClaim(
        claim.ownerId(),
        claim.startMicros(),
        claim.isRenewed(),
        IntentClaim.ReadMode.NEVER,
        claim.isLongWait(),
        claim.maxWaitMicros(),
        claim.queueDelayMicros());
  }

  private static <T extends Encodable> List<T> limitSize(Stream<T> elements) {
    BinaryWriter writer = new BinaryWriter();
    return elements
        .takeWhile(
            element -> {
              element.encode(writer);
              return writer.getSize() <= MAX_INTENT_BYTES;
            })
        .toList();
  }

  /** Must precede the first use of a key. */
  void importReadVersions(ReadVersions versions) {
    keys.setReadVersions(versions.keyVersions());
    ranges.setReadVersions(versions.rangeVersions());
    bounds.raiseShardReadVersion(versions.shardVersion());
  }

  /** Must precede the first request. An owner stays exempt from the promises to its own reads. */
  void importIntents(LeaderState state) {
    roundTrip.setMeanUndecidedNanos(state.meanUndecidedNanos());
    for (LeaderState.Intents owned : state.intents()) {
      intents.startRead(createRead(owned.keys(), owned.claim()), owned.claim(), NO_RESPONDER);
      keys.inheritForeignReadVersion(
          owned.keys(), owned.claim().ownerId(), owned.foreignReadVersion());
      owned.ranges().forEach(range -> intents.claimRange(range, owned.claim(), NO_RESPONDER));
    }
    for (LeaderState.Queue queue : state.queues()) {
      for (IntentClaim claim : queue.claims()) {
        intents
            .restoreWaiter(createRead(List.of(queue.key()), claim), claim, NO_RESPONDER)
            .setHoldTimes(queue.holdNanos(), queue.sustainedHoldNanos());
      }
    }
  }

  private static Request.Read createRead(List<Key> claimedKeys, IntentClaim claim) {
    return new Request.Read(0, Request.Read.LATEST, claimedKeys, claim, claimedKeys.size());
  }
}
