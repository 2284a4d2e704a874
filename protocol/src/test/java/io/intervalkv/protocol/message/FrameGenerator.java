package io.intervalkv.protocol.message;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.CounterAdd;
import io.intervalkv.protocol.DecisionFunction;
import io.intervalkv.protocol.DeferredReads;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.access.AccessLevel;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.FormatState;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.Release;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.codec.FormatRange;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Generates valid frames of every type from a seed. */
public final class FrameGenerator {
  private static final List<IntentClaim.ReadMode> READ_MODES =
      List.of(IntentClaim.ReadMode.values());

  private final Random random;

  public FrameGenerator(long seed) {
    random = new Random(seed);
  }

  public List<RequestFrame> generateRequests() {
    boolean hasDeferredReads = random.nextBoolean();
    return Stream.of(
            new Request.GetClusterMap(),
            new Request.GetStatus(),
            new Request.ConfirmDisk(random.nextBoolean()),
            new Request.UpdateTicket(
                generateInt(),
                generateInt(),
                random.nextLong(),
                selectConstant(PromiseStatus.values()),
                random.nextLong()),
            new Request.GetChecksum(),
            new Request.GetFreshVersion(),
            new Request.GetClusterVersion(),
            new Request.UpdateRestore(generateRestoreRecord()),
            new Request.ListNodes(),
            new Request.UpdateFeed("é", generateLong(), random.nextLong()),
            new Request.ListFeeds(),
            new Request.OpenFeed("", generateLong()),
            new Request.ReadFeed(
                "default",
                generateLong(),
                generateLong(),
                random.nextInt(),
                generateInt(),
                /* allowsExcess= */ true),
            new Request.SetNodeState(
                generateInt(), selectConstant(NodeState.values()), random.nextLong()),
            new Request.AddNode(generateMap().getNode(1), random.nextLong()),
            new Request.ReportNodeHealth(generateInt(), random.nextBoolean()),
            new Request.ReportNode(
                generateInt(),
                random.nextBoolean(),
                generateLong(),
                generateList(() -> new Request.ReportNode.ShardSize(generateInt(), generateLong())),
                generateList(this::generateInt)),
            new Request.RaiseLoopCount(generateInt(), generateInt()),
            new Request.ReportRelease(generateInt(), generateRelease(), generateLong()),
            new Request.FinalizeUpgrade(generateInt(), random.nextLong()),
            new Request.SetGrant("é", "bins", AccessLevel.READ, 7),
            new Request.SetRevocation("é", true, 7),
            new Request.DeclareCaller("é"),
            new Request.ReportVoters(
                1, 2, List.of(3), List.of(new NodeInfo(1, new NodeAddress("host", 1), "zone1", 2))),
            new Request.ReportMove(generateInt(), generateLong(), random.nextBoolean()),
            new Request.Read(generateLong(), generateLong(), generateList(this::generateKey)),
            new Request.Prepare(
                generateId(),
                hasDeferredReads ? DecisionFunction.DEFERRING_VERSION : DecisionFunction.VERSION,
                random.ints(3, 0, 1_000).toArray(),
                generateLong(),
                generateLong(),
                generateInt(),
                generateInt(),
                generateList(this::generateAccess),
                generateList(() -> new ScanAccess(generateRange(), generateLong(), generateLong())),
                generateLong(),
                generateTag(),
                hasDeferredReads ? new DeferredReads(generateLong(), random.nextLong()) : null),
            new Request.ListUndecided(generateLong()),
            new Request.ReportLowDiskSpace(generateInt(), random.nextBoolean()),
            new Request.Read(
                generateLong(),
                generateLong(),
                generateList(this::generateKey),
                generateClaim(),
                generateInt(),
                generateTag(),
                generateList(this::generateInt)),
            new Request.UpdateIntents(random.nextLong(), random.nextBoolean()),
            new Request.Scan(
                generateLong(),
                generateLong(),
                generateRange(),
                generateInt(),
                random.nextBoolean(),
                generateClaim(),
                generateTag(),
                generateList(this::generateInt)),
            new Request.Enumerate(
                generateLong(),
                generateKey(),
                random.nextBoolean(),
                generateInt(),
                random.nextBoolean()),
            new Request.Pin(
                random.nextLong(),
                generateLong(),
                generateLong(),
                generateLong(),
                random.nextLong()),
            new Request.Decide(generateId(), generateDecision(), random.nextBoolean()),
            new Request.Resolve(generateId()),
            new Request.GetVote(generateId()),
            new Request.Reserve(generateId(), generateLong(), generateInt()),
            new Request.GetOutcome(generateId()),
            new Request.ReportResolved(generateInt(), generateLong(), generateLong()))
        .map(
            request ->
                new RequestFrame(
                    generateLong(),
                    generateInt(),
                    generateLong(),
                    request,
                    generateInt(),
                    generateLong(),
                    generateInt(),
                    generateInt(),
                    random.nextBoolean()
                        ? null
                        : new RequestOrigin(generateLong(), "CN=é", AccessRole.CLIENT)))
        .toList();
  }

  List<ReplyFrame> generateReplies() {
    return Stream.of(
            new Reply.MapReply(generateMap()),
            new Reply.StatusReply(
                new NodeStatus(
                    generateInt(),
                    generateList(this::generateLoopStatus),
                    generateList(this::generateReplicaStatus),
                    Map.of("a", generateLong(), "é", generateLong()),
                    generateList(
                        () ->
                            new PinStatus(
                                random.nextLong(),
                                generateLong(),
                                generateLong(),
                                generateInt())))),
            new Reply.ReadReply(
                generateList(this::generateReadResult), random.nextBoolean(), random.nextLong()),
            new Reply.StateReply(generateDecision()),
            new Reply.StateReply(generateVote()),
            new Reply.StateReply(new ParticipantState.Forgotten()),
            new Reply.WatermarkReply(generateLong(), generateLong()),
            new Reply.ScanReply(
                generateList(
                    () ->
                        new ScannedRow(generateKey(), generateLong(), new byte[random.nextInt(9)])),
                random.nextBoolean() ? generateKey() : null,
                generateLong(),
                generateLong(),
                random.nextBoolean(),
                random.nextBoolean()),
            new Reply.UndecidedReply(generateList(this::generateUndecidedVote), generateInt()),
            new Reply.VersionReply(generateLong()),
            new Reply.ClusterVersionReply(generateLong(), generateList(this::generateInt)),
            new Reply.RestoreReply(generateRestoreRecord()),
            new Reply.PinReply(generateLong()),
            new Reply.TicketReply(
                random.nextLong(), selectConstant(PromiseStatus.values()), random.nextLong()),
            new Reply.FeedList(
                generateList(
                    () ->
                        new FeedSummary(
                            "é", generateLong(), generateLong(), generateLong(), generateLong()))),
            new Reply.FeedStart(generateLong(), generateLong(), random.nextInt(), generateLong()),
            new Reply.FeedPage(
                generateList(
                    () ->
                        new ChangedRow(
                            generateKey(),
                            generateLong(),
                            random.nextBoolean() ? null : new byte[random.nextInt(9)])),
                generateLong(),
                random.nextInt(),
                generateLong(),
                random.nextBoolean()),
            new Reply.StaleNonce(random.nextLong()),
            new Reply.ChecksumReply(generateLong(), generateLong()),
            new Reply.KeyOverloaded(generateKey(), generateInt()),
            new Reply.Failure(selectConstant(ErrorCode.values()), generateInt(), "message é"))
        .map(
            reply ->
                new ReplyFrame(
                    generateLong(),
                    generateLong(),
                    generateLong(),
                    generateLong(),
                    generateInt(),
                    generateInt(),
                    random.nextBoolean(),
                    reply))
        .toList();
  }

  private RestoreRecord generateRestoreRecord() {
    return new RestoreRecord(
        generateLong(),
        selectConstant(RestoreRecord.Phase.values()),
        generateLong(),
        generateLong(),
        generateLong(),
        "backup",
        "/é");
  }

  private ClusterMap generateMap() {
    NodeInfo node =
        new NodeInfo(
            1,
            new NodeAddress("host", random.nextInt(65_536)),
            "zone1",
            2,
            random.nextBoolean(),
            selectConstant(NodeState.values()),
            random.nextBoolean(),
            generateRelease());
    List<Integer> replicas = List.of(Endpoints.createEndpoint(1, 0));
    ReplicaMove move =
        new ReplicaMove(replicas.get(0), Endpoints.createEndpoint(1, 1), random.nextBoolean());
    long boundary = random.nextLong(1, HashRange.SPACE_SIZE);
    return new ClusterMap(
        random.nextLong(),
        generateLong(),
        generateInt(),
        generateList(node::address),
        List.of(node),
        new ShardInfo(ClusterMap.METADATA_SHARD_ID, HashRange.EMPTY, replicas),
        List.of(
            new ShardInfo(1, new HashRange(0, boundary), replicas, move, generateLong()),
            new ShardInfo(2, new HashRange(boundary, HashRange.SPACE_SIZE), replicas)),
        new FormatState(generateInt(), generateLong(), generateList(this::generateInt)));
  }

  private Release generateRelease() {
    return new Release("build" + generateInt(), new FormatRange(generateInt(), generateInt()));
  }

  private ReplicaStatus generateReplicaStatus() {
    return new ReplicaStatus(
        generateInt(),
        selectConstant(ReplicaStatus.Role.values()),
        random.nextBoolean(),
        generateLong(),
        generateLong(),
        generateLong(),
        generateInt(),
        generateLong(),
        generateLong(),
        generateList(() -> new ContendedKey(generateKey(), generateLong())),
        random.nextBoolean() ? generateRestoreRecord() : null);
  }

  private LoopStatus generateLoopStatus() {
    return new LoopStatus(
        generateLong(),
        random.nextBoolean(),
        generateLong(),
        generateLong(),
        generateLong(),
        random.nextLong(),
        generateLong(),
        generateList(this::generateInt));
  }

  private UndecidedVote generateUndecidedVote() {
    return new UndecidedVote(
        generateId(),
        generateTag(),
        generateLong(),
        generateList(this::generateInt),
        generateList(this::generateKey),
        generateInt(),
        random.nextBoolean());
  }

  private TransactionTag generateTag() {
    return TransactionTag.of("é".repeat(random.nextInt(33)));
  }

  private ScanRange generateRange() {
    Key key = generateKey();
    return new ScanRange(key.withSort(new byte[0]), key.getSort(), generateValue());
  }

  private IntentClaim generateClaim() {
    return new IntentClaim(
        random.nextLong(),
        generateLong(),
        random.nextBoolean(),
        READ_MODES.get(random.nextInt(READ_MODES.size())),
        random.nextBoolean(),
        generateInt(),
        generateInt(),
        generateInt());
  }

  private ReadResult generateReadResult() {
    long writeVersion = generateLong();
    long validFrom = writeVersion + generateLong();
    return new ReadResult(generateValue(), writeVersion, validFrom, validFrom + generateInt());
  }

  private KeyAccess generateAccess() {
    if (random.nextInt(4) == 0) {
      return new KeyAccess(
          generateKey(), new CounterAdd(random.nextLong(), random.nextLong(), random.nextLong()));
    }
    boolean isWrite = random.nextBoolean();
    long observedVersion = isWrite && random.nextBoolean() ? KeyAccess.NOT_READ : generateLong();
    return new KeyAccess(generateKey(), observedVersion, isWrite, isWrite ? generateValue() : null);
  }

  private Vote generateVote() {
    long lower = generateLong() + 1;
    return new Vote(
        lower, random.nextBoolean() ? Vote.UNBOUNDED : lower + generateLong(), generateLong());
  }

  private Decision generateDecision() {
    return random.nextBoolean()
        ? new ParticipantState.Committed(generateLong() + 1)
        : new ParticipantState.Aborted(
            selectConstant(AbortReason.values()), random.nextBoolean() ? generateKey() : null);
  }

  private AttemptId generateId() {
    return new AttemptId(generateLong(), random.nextLong(), random.nextInt());
  }

  private Key generateKey() {
    Key key = Key.of(generateBytes(), generateBytes());
    return random.nextBoolean() ? key : key.withNamespace("é" + generateInt());
  }

  private byte[] generateValue() {
    return random.nextInt(4) == 0 ? null : generateBytes();
  }

  private byte[] generateBytes() {
    byte[] bytes = new byte[random.nextInt(200) >> random.nextInt(8)];
    random.nextBytes(bytes);
    return bytes;
  }

  /** Returns a value of a random bit length, so that each variable-length encoding occurs. */
  private long generateLong() {
    return random.nextLong() >>> random.nextInt(3, Long.SIZE);
  }

  private int generateInt() {
    return random.nextInt() >>> random.nextInt(1, Integer.SIZE);
  }

  private <T> T selectConstant(T[] constants) {
    return constants[random.nextInt(constants.length)];
  }

  private <T> List<T> generateList(Supplier<T> elementSupplier) {
    return Stream.generate(elementSupplier).limit(random.nextInt(4)).toList();
  }
}
