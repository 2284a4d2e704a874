package io.intervalkv.server.metadata;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.protocol.runtime.ScopedEventLoop;
import io.intervalkv.raft.HistoryNumbers;
import io.intervalkv.server.statemachine.LeaderService;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.server.statemachine.Proposer;
import io.intervalkv.server.statemachine.StateMachine;
import io.intervalkv.server.time.ClusterClock;
import io.intervalkv.server.time.HostReports;
import io.intervalkv.server.time.LeaseRecord;
import io.intervalkv.server.time.TimeReference;
import io.intervalkv.storage.state.ShardState;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of the metadata shard: the cluster map, and the epoch of the last lease of
 * the cluster time. A command is a {@link Content}, or is empty and only confirms the leader.
 */
public final class MetadataStateMachine implements StateMachine {
  /**
   * A command or the stored header. Each absent part takes no bytes, and each map takes more than
   * the 16 of the other parts, so a map alone is valid too.
   *
   * @param timeEpoch see {@link LeaseRecord#epoch}; 0 if it is absent
   * @param wallLeadMicros see {@link LeaseRecord#wallLeadMicros}; absent if it is unknown
   */
  record Content(@Nullable ClusterMap map, long timeEpoch, long wallLeadMicros)
      implements Encodable {
    @Override
    public void encode(BinaryWriter writer) {
      if (map != null) {
        byte[] mapBytes = map.encodeInActiveFormat();
        writer.writeRawBytes(mapBytes, 0, mapBytes.length);
      }
      if (timeEpoch > 0) {
        writer.writeLong(timeEpoch);
        if (wallLeadMicros != LeaseRecord.UNKNOWN_LEAD) {
          writer.writeLong(wallLeadMicros);
        }
      }
    }

    static Content decode(byte[] bytes) {
      BinaryReader reader = new BinaryReader(bytes);
      ClusterMap map = bytes.length > 2 * Long.BYTES ? ClusterMap.decode(reader) : null;
      return new Content(
          map,
          reader.hasRemaining() ? reader.readNonNegativeLong() : 0,
          reader.hasRemaining() ? reader.readNonNegativeLong() : LeaseRecord.UNKNOWN_LEAD);
    }
  }

  private final LoopContext context;
  private final BlockingExecutor executor;
  private final MembershipSettings settings;
  private final ShardState state;
  private final Consumer<ClusterMap> mapListener;
  private final ClusterClock clock;
  private final HostReports hostReports;
  private final LongSupplier termSupplier;
  private @Nullable ClusterMap map;
  private LeaseRecord leases = LeaseRecord.NONE;
  private @Nullable MapEditor editor;
  private @Nullable TimeReference reference;

  /**
   * @param executor runs the planner
   * @param mapListener receives each committed map, also one of an epoch that it has seen
   */
  public MetadataStateMachine(
      LoopContext context,
      BlockingExecutor executor,
      MembershipSettings settings,
      ShardState state,
      ShardState.MemoryImage image,
      Consumer<ClusterMap> mapListener,
      ClusterClock clock,
      HostReports hostReports,
      LongSupplier termSupplier) {
    this.termSupplier = termSupplier;
    this.context = context;
    this.executor = executor;
    this.settings = settings;
    this.state = state;
    this.mapListener = mapListener;
    this.clock = clock;
    this.hostReports = hostReports;
    byte[] header = image.header();
    if (header != null) {
      adoptContent(Content.decode(header));
    }
  }

  @Override
  public void applyCommand(long index, byte[] payload) {
    Content command = Content.decode(payload);
    if (payload.length > 0) {
      adoptContent(command);
      state.putHeader(new Content(map, leases.epoch(), leases.wallLeadMicros()));
    }
    if (command.timeEpoch() > 0) {
      if (reference != null) {
        reference.handleCommit();
      }
    } else if (editor != null) {
      editor.handleApplied();
    }
  }

  private void adoptContent(Content content) {
    if (content.map() != null) {
      map = content.map();
      mapListener.accept(map);
    }
    if (content.timeEpoch() > 0) {
      leases = LeaseRecord.createForGrant(content.timeEpoch(), content.wallLeadMicros(), clock);
    }
  }

  @Override
  public LeaderService startLeading(Proposer proposer) {
    ClusterMap nodeMap = context.getClusterMap();
    ClusterMap latestMap = map == null || map.getEpoch() < nodeMap.getEpoch() ? nodeMap : map;
    long minEpoch = HistoryNumbers.getHistoryNumber(termSupplier.getAsLong());
    editor = new MapEditor(context, executor, settings, proposer, latestMap, minEpoch);
    ScopedEventLoop term = new ScopedEventLoop(context.getEventLoop(), "the time reference");
    reference =
        new TimeReference(
            term, clock, hostReports, context.getRequester(), new TermLeaseLog(proposer));
    reference.start();
    return new MetadataService(
        context,
        editor,
        () -> {
          term.close();
          editor = null;
          reference = null;
        });
  }

  private final class TermLeaseLog implements TimeReference.LeaseLog {
    private final Proposer proposer;

    TermLeaseLog(Proposer proposer) {
      this.proposer = proposer;
    }

    @Override
    public ClusterMap getClusterMap() {
      return context.getClusterMap();
    }

    @Override
    public LeaseRecord getLeaseRecord() {
      return leases;
    }

    @Override
    public void proposeGrant(long timeEpoch, long wallLeadMicros) {
      boolean hasLead = getClusterMap().getFormat().activeVersion() >= FormatRange.VERSION_7;
      proposer.propose(
          new Content(null, timeEpoch, hasLead ? wallLeadMicros : LeaseRecord.UNKNOWN_LEAD)
              .encodeToBytes());
    }

    @Override
    public void recordStep() {
      context.countEvent("cluster_time_steps");
    }
  }

  @Override
  public int getUndecidedCount() {
    return 0;
  }
}
