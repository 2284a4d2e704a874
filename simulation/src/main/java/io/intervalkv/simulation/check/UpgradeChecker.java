package io.intervalkv.simulation.check;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.RaftMessage;
import io.intervalkv.server.formation.NodeRecord;
import io.intervalkv.server.formation.NodeRecordFile;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.server.shard.replicated.ShardCommand;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.Frame;
import io.intervalkv.simulation.runtime.Releases;
import io.intervalkv.simulation.runtime.SimulationFailure;
import io.intervalkv.storage.file.UnknownFormatVersionException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/**
 * Checks that nothing in the new format is logged before it is active, and that the old release
 * refuses the directories of all members from then on.
 */
public final class UpgradeChecker {
  private static final int OLD_VERSION = Releases.OLD.formats().maxVersion();
  private static final int NEW_VERSION = Releases.NEW.formats().maxVersion();

  private final SimulatedCluster cluster;
  private final Set<Integer> upgradedShardIds = new HashSet<>();
  private boolean isActive;

  public UpgradeChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
    cluster.getNetwork().addObserver(this::observeFrame);
  }

  /** Returns whether a node has seen the new format as active. The first such call checks disks. */
  public boolean isNewFormatActive() {
    ClusterMap map = isActive ? null : cluster.findLatestMap().orElse(null);
    if (map != null && map.getFormat().activeVersion() == NEW_VERSION) {
      isActive = true;
      cluster.getNodes().stream()
          .filter(node -> node.hasOriginalDisk() && node.findMember(map).isPresent())
          .forEach(UpgradeChecker::verifyDirectoryIsMarked);
    }
    return isActive;
  }

  public boolean haveAllShardsLoggedNewFormat() {
    return upgradedShardIds.size() == cluster.getConfiguration().shardCount();
  }

  private static void verifyDirectoryIsMarked(SimulatedNode node) {
    try {
      // A copy has none of the injected faults.
      if (NodeRecordFile.readRecord(
              node.getDisk().nodeDirectory().copyBlocks(), Releases.OLD.formats())
          .map(NodeRecord::cluster)
          .isPresent()) {
        throw new SimulationFailure(
            "the new format is active, but the old release opens the directory of " + node);
      }
    } catch (UnknownFormatVersionException _) {
      node.getMachine().getScheduler().getTrace().addCount("check.marked_directories", 1);
    }
  }

  private void observeFrame(Frame frame) {
    if (frame.message() instanceof PeerFrame.RaftFrame raftFrame
        && raftFrame.shardId() != ClusterMap.METADATA_SHARD_ID
        && raftFrame.message() instanceof RaftMessage.AppendRequest request) {
      request.entries().stream()
          .filter(entry -> entry.type() == LogEntry.Type.COMMAND)
          .forEach(entry -> checkEntry(raftFrame.shardId(), entry.payload()));
    }
  }

  private void checkEntry(int shardId, byte[] payload) {
    BinaryReader reader = new BinaryReader(payload);
    while (reader.hasRemaining()) {
      int start = reader.getPosition();
      ShardCommand command = ShardCommand.decode(reader);
      boolean isFormatChange = command.equals(new ShardCommand.SetFormatVersion(NEW_VERSION));
      boolean hasNewEncoding =
          !Arrays.equals(reader.copyBytesSince(start), command.encodeToBytes(OLD_VERSION));
      if (isFormatChange) {
        upgradedShardIds.add(shardId);
      }
      if (hasNewEncoding) {
        cluster.getScheduler().getTrace().addCount("check.commands_in_new_format", 1);
      }
      if ((isFormatChange || hasNewEncoding)
          && !(isNewFormatActive() && upgradedShardIds.contains(shardId))) {
        throw new SimulationFailure(
            "shard %d logs %s before the new format is active".formatted(shardId, command));
      }
    }
  }
}
