package io.intervalkv.protocol.message;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.DeferredReads;
import io.intervalkv.protocol.FeedChecksums;
import io.intervalkv.protocol.FeedLimits;
import io.intervalkv.protocol.FeedNamespaces;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.access.AccessLevel;
import io.intervalkv.protocol.access.AccessList;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.Release;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message to a node. Every request is idempotent or {@link Guarded}, so a sender may repeat it to
 * any replica. Any request that has a reply may be answered with {@link Reply.Failure}.
 */
public sealed interface Request extends Encodable {
  /**
   * A request whose delayed copy could undo a later one. A leader serves it only with the nonce
   * that it has chosen since the last change, and otherwise answers with {@link Reply.StaleNonce}.
   */
  sealed interface Guarded extends Request {
    /** Never valid. */
    long NO_NONCE = 0;

    long nonce();

    Guarded withNonce(long newNonce);
  }

  /** Any node answers with {@link Reply.MapReply}. The envelope's shard id is ignored. */
  record GetClusterMap() implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(0);
    }
  }

  /** Any node answers with {@link Reply.StatusReply}. The envelope's shard id is ignored. */
  record GetStatus() implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(1);
    }
  }

  /**
   * Confirms the disk of the receiving node for the replicas that wait for that, and is answered
   * like {@link GetStatus}.
   *
   * @param isDataLossAccepted whether it also applies to replicas that may have lost commits
   */
  record ConfirmDisk(boolean isDataLossAccepted) implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(40);
      writer.writeBoolean(isDataLossAccepted);
    }
  }

  /**
   * Opens, polls or decides the ticket of a replica's promise at its arbiter, a node outside the
   * shard. It is answered with {@link Reply.TicketReply}.
   *
   * @param endpoint that of the promising replica
   * @param ticketId {@link #NEW_TICKET} replaces the replica's ticket
   * @param status the new one, if the ticket is still {@link PromiseStatus#HELD}
   * @param minArbiterNanos a time that the arbiter's monotonic clock must have reached
   */
  record UpdateTicket(
      int shardId, int endpoint, long ticketId, PromiseStatus status, long minArbiterNanos)
      implements Request {
    public static final long NEW_TICKET = 0;

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(45);
      writer.writeVarLong(shardId);
      writer.writeVarLong(endpoint);
      writer.writeLong(ticketId);
      writer.writeEnum(status);
      writer.writeLong(minArbiterNanos);
    }
  }

  /**
   * Reads keys of one shard; answered with {@link Reply.ReadReply}.
   *
   * @param atVersion the version to read at, or {@link #LATEST}
   * @param claim if not null, the request first queues for the intents of the first {@code
   *     claimedKeyCount} keys, in their order, and may be answered with {@link Reply.KeyOverloaded}
   * @param silentShardIds the shards that have missed the version query of a snapshot at {@code
   *     sessionVersion}. If there are any, a read of {@link #LATEST} is served at that version,
   *     unless one of them may have selected a higher one for a commit of this shard. Format 6
   *     omits them.
   */
  record Read(
      long sessionVersion,
      long atVersion,
      List<Key> keys,
      @Nullable IntentClaim claim,
      int claimedKeyCount,
      TransactionTag tag,
      List<Integer> silentShardIds)
      implements Request {
    public static final long LATEST = 0;

    public Read(long sessionVersion, long atVersion, List<Key> keys) {
      this(sessionVersion, atVersion, keys, null, 0);
    }

    public Read(
        long sessionVersion,
        long atVersion,
        List<Key> keys,
        @Nullable IntentClaim claim,
        int claimedKeyCount) {
      this(sessionVersion, atVersion, keys, claim, claimedKeyCount, TransactionTag.NONE);
    }

    public Read(
        long sessionVersion,
        long atVersion,
        List<Key> keys,
        @Nullable IntentClaim claim,
        int claimedKeyCount,
        TransactionTag tag) {
      this(sessionVersion, atVersion, keys, claim, claimedKeyCount, tag, List.of());
    }

    @Override
    public void encode(BinaryWriter writer) {
      boolean hasSilentShards =
          !silentShardIds.isEmpty() && writer.getFormatVersion() >= FormatRange.VERSION_7;
      writer.writeByte(hasSilentShards ? 28 : 2);
      writer.writeLong(sessionVersion);
      writer.writeVarLong(atVersion);
      writer.writeList(keys);
      writer.writeNullable(claim);
      writer.writeVarLong(claimedKeyCount);
      tag.encode(writer);
      if (hasSilentShards) {
        writer.writeIntList(silentShardIds);
      }
    }
  }

  /**
   * Asks a participant to validate and vote; answered with {@link Reply.StateReply}.
   *
   * @param participants the ids of all participating shards, ascending, including the home shard
   * @param startMicros server time at the start of the first attempt; older transactions wait
   *     longer
   * @param attemptNumber 1 for the first attempt
   * @param transactionBytes the size of the whole transaction, which extends the recovery delay
   * @param accesses this shard's keys, each at most once
   * @param intentOwnerId the attempt's {@link IntentClaim#ownerId}, whose intents on this shard end
   *     with the vote, or {@link IntentClaim#NO_OWNER}
   * @param deferredReads null in the request to a deferred participant itself
   * @param areParticipantsConfirmed whether each participant has just replied to the client, which
   *     overrides a leader's suspicion of an outage. It is always true in format 6, whose clients
   *     could never end a wrong suspicion.
   */
  record Prepare(
      AttemptId id,
      int decisionFunctionVersion,
      int[] participants,
      long sessionVersion,
      long startMicros,
      int attemptNumber,
      int transactionBytes,
      List<KeyAccess> accesses,
      List<ScanAccess> scans,
      long intentOwnerId,
      TransactionTag tag,
      @Nullable DeferredReads deferredReads,
      boolean areParticipantsConfirmed)
      implements Request {
    public Prepare(
        AttemptId id,
        int decisionFunctionVersion,
        int[] participants,
        long sessionVersion,
        long startMicros,
        int attemptNumber,
        int transactionBytes,
        List<KeyAccess> accesses,
        List<ScanAccess> scans,
        long intentOwnerId,
        TransactionTag tag,
        @Nullable DeferredReads deferredReads) {
      this(
          id,
          decisionFunctionVersion,
          participants,
          sessionVersion,
          startMicros,
          attemptNumber,
          transactionBytes,
          accesses,
          scans,
          intentOwnerId,
          tag,
          deferredReads,
          /* areParticipantsConfirmed= */ false);
    }

    public Prepare(
        AttemptId id,
        int decisionFunctionVersion,
        int[] participants,
        long sessionVersion,
        long startMicros,
        int attemptNumber,
        int transactionBytes,
        List<KeyAccess> accesses,
        List<ScanAccess> scans,
        long intentOwnerId) {
      this(
          id,
          decisionFunctionVersion,
          participants,
          sessionVersion,
          startMicros,
          attemptNumber,
          transactionBytes,
          accesses,
          scans,
          intentOwnerId,
          TransactionTag.NONE,
          null);
    }

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(
          areParticipantsConfirmed && writer.getFormatVersion() >= FormatRange.VERSION_7 ? 15 : 3);
      id.encode(writer);
      writer.writeVarLong(decisionFunctionVersion);
      writer.writeIntArray(participants);
      writer.writeLong(sessionVersion);
      writer.writeLong(startMicros);
      writer.writeVarLong(attemptNumber);
      writer.writeVarLong(transactionBytes);
      writer.writeList(accesses);
      writer.writeList(scans);
      writer.writeLong(intentOwnerId);
      tag.encode(writer);
      DeferredReads.encode(writer, decisionFunctionVersion, deferredReads);
    }
  }

  /**
   * Reserves the capacity for a large {@link Prepare}; answered with an empty {@link
   * Reply.ReadReply}. A reservation is advisory: it holds no key, and it expires.
   *
   * @param startMicros that of the prepare; older transactions go first
   * @param sizeBytes 0 cancels the reservation
   */
  record Reserve(AttemptId id, long startMicros, int sizeBytes) implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(17);
      id.encode(writer);
      writer.writeLong(startMicros);
      writer.writeVarLong(sizeBytes);
    }
  }

  /** Reports the result of the decision function. It has no reply: recovery repairs a loss. */
  record Decide(AttemptId id, Decision decision, boolean isFromResolver) implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(4);
      id.encode(writer);
      decision.encode(writer);
      writer.writeBoolean(isFromResolver);
    }
  }

  /**
   * Asks for a participant's state; answered with {@link Reply.StateReply}. A participant that has
   * not voted logs a rejection first.
   */
  record Resolve(AttemptId id) implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(5);
      id.encode(writer);
    }
  }

  /**
   * Like {@link Resolve}, but changes nothing: it waits for a running validation, and a participant
   * without a record answers {@code Forgotten}.
   */
  record GetVote(AttemptId id) implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(14);
      id.encode(writer);
    }
  }

  /**
   * Asks the home shard to resolve an attempt; answered with a {@link Reply.StateReply} that holds
   * the decision, or {@code Forgotten} if the outcome has expired.
   */
  record GetOutcome(AttemptId id) implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(6);
      id.encode(writer);
    }
  }

  /**
   * Tells the parent in the watermark tree that no attempt created before {@code
   * resolvedBeforeMicros} is, or will be, undecided on {@code shardId} or its descendants; answered
   * with {@link Reply.WatermarkReply}.
   *
   * @param loggedMicros the latest cluster time that the shard's log holds or implies
   */
  record ReportResolved(int shardId, long resolvedBeforeMicros, long loggedMicros)
      implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(7);
      writer.writeVarLong(shardId);
      writer.writeLong(resolvedBeforeMicros);
      writer.writeLong(loggedMicros);
    }
  }

  /**
   * Tells a leader that the disk of one of its replicas is almost full, so that it ends the pins
   * that keep old versions; answered with {@link Reply.PinReply}.
   *
   * @param isCritical whether the leader must also shorten its version retention
   */
  record ReportLowDiskSpace(int nodeId, boolean isCritical) implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(25);
      writer.writeVarLong(nodeId);
      writer.writeBoolean(isCritical);
    }
  }

  /** Renews or releases all intents of an owner on one shard. It has no reply: intents expire. */
  record UpdateIntents(long ownerId, boolean isRelease) implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(8);
      writer.writeLong(ownerId);
      writer.writeBoolean(isRelease);
    }
  }

  /**
   * Reads a range of one partition; answered with {@link Reply.ScanReply}.
   *
   * @param atVersion the version to read at, or {@link Read#LATEST}
   * @param maxRowCount from 1 to {@link Limits#MAX_PAGE_ROW_COUNT}
   * @param claim if not null, younger transactions cannot write in the range while the intent
   *     lasts. Intents on ranges are shared, so the request never queues.
   * @param silentShardIds see {@link Read#silentShardIds}
   */
  record Scan(
      long sessionVersion,
      long atVersion,
      ScanRange range,
      int maxRowCount,
      boolean isReverse,
      @Nullable IntentClaim claim,
      TransactionTag tag,
      List<Integer> silentShardIds)
      implements Request {
    public Scan(
        long sessionVersion,
        long atVersion,
        ScanRange range,
        int maxRowCount,
        boolean isReverse,
        @Nullable IntentClaim claim) {
      this(
          sessionVersion,
          atVersion,
          range,
          maxRowCount,
          isReverse,
          claim,
          TransactionTag.NONE,
          List.of());
    }

    @Override
    public void encode(BinaryWriter writer) {
      boolean hasSilentShards =
          !silentShardIds.isEmpty() && writer.getFormatVersion() >= FormatRange.VERSION_7;
      writer.writeByte(hasSilentShards ? 31 : 9);
      writer.writeLong(sessionVersion);
      writer.writeVarLong(atVersion);
      range.encode(writer);
      writer.writeVarLong(maxRowCount);
      writer.writeBoolean(isReverse);
      writer.writeNullable(claim);
      tag.encode(writer);
      if (hasSilentShards) {
        writer.writeIntList(silentShardIds);
      }
    }
  }

  /**
   * Reads a shard's part of a namespace at a pinned version, in an order that is fixed but has no
   * meaning; answered with {@link Reply.ScanReply}.
   *
   * @param position the previous reply's {@code lastKey}; for the first page, any key of the
   *     namespace
   * @param isAllNamespaces whether to read all of the shard's rows instead
   * @param maxRowCount from 1 to {@link Limits#MAX_PAGE_ROW_COUNT}
   */
  record Enumerate(
      long atVersion, Key position, boolean isFirstPage, int maxRowCount, boolean isAllNamespaces)
      implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(10);
      writer.writeLong(atVersion);
      position.encode(writer);
      writer.writeBoolean(isFirstPage);
      writer.writeVarLong(maxRowCount);
      writer.writeBoolean(isAllNamespaces);
    }
  }

  /**
   * Answered with {@link Reply.VersionReply}, after a barrier. The maximum over all data shards is
   * at or above every commit that was acknowledged or read before the first request, whatever the
   * clocks show.
   */
  record GetFreshVersion() implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(29);
    }
  }

  /**
   * Lets a leader send {@link GetFreshVersion} to all data shards; answered with {@link
   * Reply.ClusterVersionReply}. In format 6 it is a {@code GetFreshVersion}, and answered like one.
   */
  record GetClusterVersion() implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(writer.getFormatVersion() >= FormatRange.VERSION_7 ? 30 : 29);
    }
  }

  /**
   * Creates, renews or removes a pin, which keeps all versions from its own upward readable;
   * answered with {@link Reply.PinReply}.
   *
   * @param version that of the pin to renew. {@link Read#LATEST} selects a fresh one, such that the
   *     maximum over all shards is at or above every commit that was acknowledged before.
   * @param durationMicros up to {@link Limits#MAX_PIN_MICROS}; 0 removes the pin
   */
  record Pin(long pinId, long sessionVersion, long version, long durationMicros, long nonce)
      implements Guarded {
    public Pin(long pinId, long sessionVersion, long version, long durationMicros) {
      this(pinId, sessionVersion, version, durationMicros, NO_NONCE);
    }

    @Override
    public Pin withNonce(long newNonce) {
      return new Pin(pinId, sessionVersion, version, durationMicros, newNonce);
    }

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(11);
      writer.writeLong(pinId);
      writer.writeLong(sessionVersion);
      writer.writeLong(version);
      writer.writeLong(durationMicros);
      writer.writeLong(nonce);
    }
  }

  /** A request about a shard's part of a change feed. */
  sealed interface FeedRequest extends Request {
    /** A name, or {@link FeedNamespaces#ALL}. */
    String namespace();
  }

  /**
   * Creates a feed, changes its retention, or deletes it; answered with a {@link
   * Reply.VersionReply} that is at or above each change that the feed lacks.
   *
   * @param retentionMicros up to {@link FeedLimits#MAX_RETENTION_MICROS}; 0 deletes the feed
   */
  record UpdateFeed(String namespace, long retentionMicros, long nonce)
      implements FeedRequest, Guarded {
    @Override
    public UpdateFeed withNonce(long newNonce) {
      return new UpdateFeed(namespace, retentionMicros, newNonce);
    }

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(60);
      writer.writeString(namespace);
      writer.writeLong(retentionMicros);
      writer.writeLong(nonce);
    }
  }

  /**
   * Asks for a position that precedes each retained change above {@code afterVersion}; answered
   * with {@link Reply.FeedStart}.
   */
  record OpenFeed(String namespace, long afterVersion) implements FeedRequest {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(61);
      writer.writeString(namespace);
      writer.writeLong(afterVersion);
    }
  }

  /** Answered with a {@link Reply.FeedList}. */
  record ListFeeds() implements FeedRequest {
    @Override
    public String namespace() {
      return FeedNamespaces.ALL;
    }

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(63);
    }
  }

  /**
   * Reads the records of a feed from {@code sequence} on; answered with {@link Reply.FeedPage}.
   *
   * @param checksum that of the records before {@code sequence}, as the reader has received them
   * @param targetBytes only a page of one record exceeds it
   * @param allowsExcess if false, the page is empty instead. Always true in format 6.
   */
  record ReadFeed(
      String namespace,
      long feedId,
      long sequence,
      int checksum,
      int targetBytes,
      boolean allowsExcess)
      implements FeedRequest {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(62);
      writer.writeString(namespace);
      writer.writeLong(feedId);
      writer.writeLong(sequence);
      FeedChecksums.writeChecksum(checksum, writer);
      writer.writeVarLong(targetBytes);
      if (writer.getFormatVersion() >= FormatRange.VERSION_7) {
        writer.writeBoolean(allowsExcess);
      }
    }
  }

  /**
   * Any replica reads its whole state, and answers with {@link Reply.ChecksumReply}. While it
   * computes another checksum or has no state, it answers with {@link ErrorCode#NOT_READY}.
   */
  record GetChecksum() implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(12);
    }
  }

  /**
   * Replaces a shard's restore record if {@code record} has a higher sequence number; answered with
   * {@link Reply.RestoreReply}.
   */
  record UpdateRestore(RestoreRecord record) implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(13);
      record.encode(writer);
    }
  }

  /**
   * Asks a leader for its oldest undecided votes, and changes nothing; answered with {@link
   * Reply.UndecidedReply}. The answer comes from memory, and does not prove leadership.
   */
  record ListUndecided(long minAgeMillis) implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(20);
      writer.writeVarLong(minAgeMillis);
    }
  }

  /**
   * A request to the leader of the metadata shard. The reply follows the commit of its effect. A
   * change that is not allowed fails with {@link ErrorCode#INVALID_REQUEST}.
   */
  sealed interface MembershipRequest extends Request {}

  /** From an administrator; answered with a {@link Reply.MapReply} that holds the latest map. */
  record ListNodes() implements MembershipRequest {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(32);
    }
  }

  /** From an administrator; answered with {@link Reply.MapReply}. */
  record SetNodeState(int nodeId, NodeState state, long nonce)
      implements MembershipRequest, Guarded {
    public SetNodeState(int nodeId, NodeState state) {
      this(nodeId, state, NO_NONCE);
    }

    @Override
    public SetNodeState withNonce(long newNonce) {
      return new SetNodeState(nodeId, state, newNonce);
    }

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(33);
      writer.writeVarLong(nodeId);
      writer.writeEnum(state);
      writer.writeLong(nonce);
    }
  }

  /**
   * From a node that joins; answered with a {@link Reply.MapReply} that has a node at its address.
   *
   * @param node its id and its state are ignored
   */
  record AddNode(NodeInfo node, long nonce) implements MembershipRequest, Guarded {
    public AddNode(NodeInfo node) {
      this(node, NO_NONCE);
    }

    @Override
    public AddNode withNonce(long newNonce) {
      return new AddNode(node, newNonce);
    }

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(34);
      node.encode(writer);
      writer.writeLong(nonce);
    }
  }

  /**
   * From a shard leader that has not reached {@code nodeId} for the rebuild delay, or from a node
   * that finds itself marked as down; answered with {@link Reply.MapReply}.
   */
  record ReportNodeHealth(int nodeId, boolean isDown) implements MembershipRequest {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(35);
      writer.writeVarLong(nodeId);
      writer.writeBoolean(isDown);
    }
  }

  /**
   * From each node, periodically, for the planner; answered with a {@link Reply.VersionReply} that
   * holds the epoch of the map.
   *
   * @param isRefusing whether it cannot continue to store new replicas, so that their moves end
   * @param spareBytes the disk space that new replicas may take
   * @param ledShards the shards that it serves as the leader
   * @param unreachedShardIds the shards that move to it, but whose leaders have long sent it
   *     nothing
   */
  record ReportNode(
      int nodeId,
      boolean isRefusing,
      long spareBytes,
      List<ShardSize> ledShards,
      List<Integer> unreachedShardIds)
      implements MembershipRequest {
    /** Four intervals of a node that refuses replicas, or takes part in a move. */
    public static final long VALIDITY_SECONDS = 8;

    /**
     * Returns the validity for other nodes, which bounds the total rate in a cluster of any size.
     */
    public static long computeIdleValiditySeconds(int nodeCount) {
      return Math.max(VALIDITY_SECONDS, 4L * nodeCount);
    }

    /** The estimated size of one replica. */
    public record ShardSize(int shardId, long sizeBytes) implements Encodable {
      @Override
      public void encode(BinaryWriter writer) {
        writer.writeVarLong(shardId);
        writer.writeVarLong(sizeBytes);
      }
    }

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(38);
      writer.writeVarLong(nodeId);
      writer.writeBoolean(isRefusing);
      writer.writeVarLong(spareBytes);
      writer.writeList(ledShards);
      writer.writeVarLong(unreachedShardIds.size());
      unreachedShardIds.forEach(writer::writeVarLong);
    }
  }

  /**
   * From a node whose release differs from the map's, or that confirms a finalization; answered
   * with {@link Reply.MapReply}.
   *
   * @param storedEpoch that of the map in the node's data directory
   */
  record ReportRelease(int nodeId, Release release, long storedEpoch) implements MembershipRequest {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(50);
      writer.writeVarLong(nodeId);
      release.encode(writer);
      writer.writeVarLong(storedEpoch);
    }
  }

  /**
   * From an administrator; answered with a {@link Reply.MapReply} in which {@code formatVersion} is
   * active or is being finalized.
   */
  record FinalizeUpgrade(int formatVersion, long nonce) implements MembershipRequest, Guarded {
    public FinalizeUpgrade(int formatVersion) {
      this(formatVersion, NO_NONCE);
    }

    @Override
    public FinalizeUpgrade withNonce(long newNonce) {
      return new FinalizeUpgrade(formatVersion, newNonce);
    }

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(51);
      writer.writeVarLong(formatVersion);
      writer.writeLong(nonce);
    }
  }

  /** From a node that runs more loops than the map lists; answered with {@link Reply.MapReply}. */
  record RaiseLoopCount(int nodeId, int loopCount) implements MembershipRequest {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(37);
      writer.writeVarLong(nodeId);
      writer.writeVarLong(loopCount);
    }
  }

  /**
   * From a shard leader that has committed the end of a move; answered with {@link Reply.MapReply}.
   *
   * @param generation that of the shard in the leader's map. A report for another one is ignored.
   * @param isCompleted whether the target has replaced the source
   */
  record ReportMove(int shardId, long generation, boolean isCompleted)
      implements MembershipRequest {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(36);
      writer.writeVarLong(shardId);
      writer.writeVarLong(generation);
      writer.writeBoolean(isCompleted);
    }
  }

  /**
   * From a shard leader whose moves a confirmation has removed from the map; answered with {@link
   * Reply.MapReply}. It needs format 7.
   *
   * @param generation that of the committed membership. It is ignored unless it exceeds the map's.
   * @param nodes those of the leader's map, which may include discarded additions
   */
  record ReportVoters(int shardId, long generation, List<Integer> voters, List<NodeInfo> nodes)
      implements MembershipRequest {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(47);
      writer.writeVarLong(shardId);
      writer.writeVarLong(generation);
      writer.writeIntList(voters);
      writer.writeList(nodes);
    }
  }

  /**
   * From an administrator; answered with {@link Reply.MapReply}.
   *
   * @see AccessList#withGrant
   */
  record SetGrant(String name, String namespace, AccessLevel level, long nonce)
      implements MembershipRequest, Guarded {
    @Override
    public SetGrant withNonce(long newNonce) {
      return new SetGrant(name, namespace, level, newNonce);
    }

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(80);
      writer.writeString(name);
      writer.writeString(namespace);
      writer.writeEnum(level);
      writer.writeLong(nonce);
    }
  }

  /** From an administrator; answered with {@link Reply.MapReply}. */
  record SetRevocation(String name, boolean isRevoked, long nonce)
      implements MembershipRequest, Guarded {
    @Override
    public SetRevocation withNonce(long newNonce) {
      return new SetRevocation(name, isRevoked, newNonce);
    }

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(81);
      writer.writeString(name);
      writer.writeBoolean(isRevoked);
      writer.writeLong(nonce);
    }
  }

  /**
   * From a gateway, as the first frame of a connection: all later ones are those of its caller
   * {@code name}. It has no reply.
   */
  record DeclareCaller(String name) implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      if (writer.getFormatVersion() >= FormatRange.VERSION_7) {
        writer.writeByte(82);
        writer.writeString(name);
      } else {
        // A node of format 6 has no grants, and ignores the release of intents that nobody holds.
        new UpdateIntents(/* ownerId= */ 0, /* isRelease= */ true).encode(writer);
      }
    }
  }

  default boolean hasReply() {
    return !(this instanceof Decide
        || this instanceof DeclareCaller
        || this instanceof UpdateIntents);
  }

  static Request decode(BinaryReader reader) {
    return RequestDecoder.decodeRequest(reader);
  }
}
