package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.DecisionFunction;
import io.intervalkv.protocol.DeferredReads;
import io.intervalkv.protocol.FeedNamespaces;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.LimitExceededException;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.FormatState;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RestoreRecord;
import io.intervalkv.protocol.message.ScanAccess;
import io.intervalkv.server.shard.concurrency.CommandLog;
import io.intervalkv.server.shard.concurrency.VersionBounds;
import io.intervalkv.server.statemachine.LoopContext;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses requests that are invalid or misrouted, before they change any state. Each check returns
 * the reason to refuse its request, or null. A refusal is not a vote.
 */
final class RequestChecker {
  /** Above this backlog, new transactions wait at their clients. */
  private static final long MAX_UNAPPLIED_BYTES = 32L * 1024 * 1024;

  private final LoopContext loopContext;
  private final ShardInfo shard;
  private final CommandLog log;
  private final VersionBounds bounds;
  private final PinTable pins;

  RequestChecker(
      LoopContext loopContext,
      ShardInfo shard,
      CommandLog log,
      VersionBounds bounds,
      PinTable pins) {
    this.loopContext = loopContext;
    this.shard = shard;
    this.log = log;
    this.bounds = bounds;
    this.pins = pins;
  }

  Reply.@Nullable Failure checkRead(Request.Read request) {
    if (request.keys().isEmpty() || request.claimedKeyCount() > request.keys().size()) {
      return createInvalid("a read needs a key, and cannot claim more keys than it has");
    }
    for (int index = 0; index < request.keys().size(); index++) {
      Key key = request.keys().get(index);
      if (!isAccessible(key)) {
        return refuseKey(key);
      }
    }
    return checkVersions(request.sessionVersion(), request.atVersion());
  }

  Reply.@Nullable Failure checkScan(Request.Scan request) {
    if (!isAccessible(request.range().partition())) {
      return refuseKey(request.range().partition());
    }
    return checkPage(request.maxRowCount(), request.sessionVersion(), request.atVersion());
  }

  Reply.@Nullable Failure checkEnumeration(Request.Enumerate request) {
    if (request.atVersion() == Request.Read.LATEST
        || (!request.isFirstPage() && !isOwned(request.position()))) {
      return createInvalid("an enumeration needs a version, and a position in this shard");
    }
    if (!request.isAllNamespaces() && FeedNamespaces.isRecordKey(request.position())) {
      return createInvalid("the namespace " + FeedNamespaces.RECORDS + " cannot be enumerated");
    }
    return checkPage(request.maxRowCount(), 0, request.atVersion());
  }

  Reply.@Nullable Failure checkPin(Request.Pin request) {
    if (request.durationMicros() == 0) {
      return null;
    }
    if (request.durationMicros() > Limits.MAX_PIN_MICROS) {
      return createInvalid(
          "durationMicros=" + request.durationMicros() + " exceeds " + Limits.MAX_PIN_MICROS);
    }
    if (request.version() != Request.Read.LATEST && !pins.containsPin(request.pinId())) {
      return new Reply.Failure(
          ErrorCode.SNAPSHOT_TOO_OLD,
          "the pin %016x has expired or was released%s"
              .formatted(
                  request.pinId(), bounds.getEarlyCollection().describeCause(request.version())));
    }
    if (!pins.hasCapacity(request.pinId())) {
      return createInvalid("the shard has the maximum of " + Limits.MAX_PIN_COUNT + " pins");
    }
    return checkVersions(request.sessionVersion(), request.version());
  }

  Reply.@Nullable Failure checkRestore(RestoreRecord record) {
    return Math.max(record.backupId().length(), record.path().length())
            > RestoreRecord.MAX_TEXT_LENGTH
        ? createInvalid("backupId or path is longer than " + RestoreRecord.MAX_TEXT_LENGTH)
        : checkVersions(0, record.minVersion());
  }

  private Reply.@Nullable Failure checkPage(int maxRowCount, long sessionVersion, long atVersion) {
    return maxRowCount < 1 || maxRowCount > Limits.MAX_PAGE_ROW_COUNT
        ? createInvalid(
            "maxRowCount=" + maxRowCount + " is outside 1 to " + Limits.MAX_PAGE_ROW_COUNT)
        : checkVersions(sessionVersion, atVersion);
  }

  private Reply.@Nullable Failure checkVersions(long sessionVersion, long atVersion) {
    if (atVersion < 0) {
      return createInvalid("atVersion=" + atVersion + " is negative");
    }
    long version = Math.max(sessionVersion, atVersion);
    return bounds.isFutureVersion(version) ? createFuture("version " + version) : null;
  }

  private boolean isAccessible(Key key) {
    return isOwned(key) && !FeedNamespaces.isRecordKey(key);
  }

  private Reply.Failure refuseKey(Key key) {
    return isOwned(key)
        ? createInvalid("key " + key + " is in the namespace of the shards' own records")
        : createWrongShard("key " + key);
  }

  private boolean isOwned(Key key) {
    return shard.range().contains(key.getHashPosition());
  }

  Reply.@Nullable Failure checkPrepare(Request.Prepare request, long senderMapEpoch) {
    if (request.decisionFunctionVersion() != DecisionFunction.VERSION
        && request.decisionFunctionVersion() != DecisionFunction.DEFERRING_VERSION) {
      return createInvalid(
          "decisionFunctionVersion=" + request.decisionFunctionVersion() + " is not supported");
    }
    if (!hasValidParticipants(request)) {
      return createInvalid(
          "participants must be ascending ids of data shards, with this shard and the home shard"
              + ", neither of which is deferred");
    }
    if (log.getUnappliedBytes() > MAX_UNAPPLIED_BYTES) {
      return new Reply.Failure(ErrorCode.LOG_BACKLOG, "the shard's log has too many pending bytes");
    }
    Reply.Failure failure = checkAccesses(request, senderMapEpoch);
    return failure != null ? failure : checkCreationTime(request.id());
  }

  /** Accepts any creation time, because a client with a wrong clock may have chosen it. */
  Reply.@Nullable Failure checkOutcomeQuery(Request.GetOutcome request) {
    return shard.range().contains(request.id().homePosition())
        ? null
        : createWrongShard("id " + request.id());
  }

  private Reply.@Nullable Failure checkCreationTime(AttemptId id) {
    return bounds.isFutureTime(id.creationMicros())
        ? createFuture("the creation time of id " + id)
        : null;
  }

  private Reply.@Nullable Failure checkAccesses(Request.Prepare request, long senderMapEpoch) {
    List<KeyAccess> accesses = request.accesses();
    Set<Key> keys = accesses.size() > 1 ? HashSet.newHashSet(accesses.size()) : null;
    long totalBytes = 0;
    try {
      for (int index = 0; index < request.scans().size(); index++) {
        ScanAccess scan = request.scans().get(index);
        if (!isAccessible(scan.range().partition())) {
          return refuseKey(scan.range().partition());
        }
        if (bounds.isFutureVersion(scan.validFrom())) {
          return createFuture("version " + scan.validFrom());
        }
        totalBytes += scan.range().getSizeBytes();
      }
      for (int index = 0; index < accesses.size(); index++) {
        KeyAccess access = accesses.get(index);
        if (!isAccessible(access.key())) {
          return refuseKey(access.key());
        }
        if (keys != null && !keys.add(access.key())) {
          return createInvalid("key " + access.key() + " occurs twice");
        }
        byte[] value = access.value();
        if (value != null) {
          if (!TaggedValues.isByteString(value) && !TaggedValues.isCounter(value)) {
            return createInvalid(
                "the value of key " + access.key() + " has no valid tag or expiry");
          }
          if (TaggedValues.hasHeader(value)) {
            FormatState format = loopContext.getClusterMap().getFormat();
            String refusal =
                format.checkFeature(
                    "a value with an expiry or a long digest", FormatRange.VERSION_7);
            if (refusal != null) {
              // Only a later map than this node's can have activated version 7.
              return senderMapEpoch > loopContext.getClusterMap().getEpoch()
                  ? new Reply.Failure(ErrorCode.NOT_READY, refusal)
                  : createInvalid(refusal);
            }
            log.raiseFormatVersion(format.activeVersion());
          }
          Limits.checkLimit(
              "value size in bytes", TaggedValues.getValueBytes(value), Limits.MAX_VALUE_BYTES);
        }
        totalBytes += access.getSizeBytes();
      }
      Limits.checkLimit(
          "transaction size in bytes",
          Math.max(totalBytes, request.transactionBytes()),
          Limits.MAX_TRANSACTION_BYTES);
      return null;
    } catch (LimitExceededException exception) {
      return createInvalid(String.valueOf(exception.getMessage()));
    }
  }

  private boolean hasValidParticipants(Request.Prepare request) {
    ClusterMap map = loopContext.getClusterMap();
    int[] participants = request.participants();
    int previousShardId = ClusterMap.METADATA_SHARD_ID;
    for (int shardId : participants) {
      if (shardId <= previousShardId || !map.hasShard(shardId)) {
        return false;
      }
      previousShardId = shardId;
    }
    int homeShardId = map.findShard(request.id().homePosition()).shardId();
    return isUndeferredParticipant(request, shard.shardId())
        && isUndeferredParticipant(request, homeShardId);
  }

  private static boolean isUndeferredParticipant(Request.Prepare request, int shardId) {
    int index = Arrays.binarySearch(request.participants(), shardId);
    DeferredReads reads = request.deferredReads();
    return index >= 0
        && (reads == null
            || (reads.fitsParticipants(request.participants().length)
                && !reads.containsParticipant(index)));
  }

  private Reply.Failure createWrongShard(String subject) {
    return new Reply.Failure(
        ErrorCode.WRONG_SHARD, subject + " does not belong to shard " + shard.shardId());
  }

  private Reply.Failure createFuture(String subject) {
    return new Reply.Failure(
        ErrorCode.FUTURE_VERSION,
        subject + " is too far ahead of the cluster time " + loopContext.getClusterMicros());
  }

  private static Reply.Failure createInvalid(String message) {
    return new Reply.Failure(ErrorCode.INVALID_REQUEST, message);
  }
}
