package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Transaction;
import io.intervalkv.raft.RaftMessage;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.simulation.check.ReplicaComparator;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.storage.engine.DiskSpace;
import io.intervalkv.storage.file.StorageFile;
import io.intervalkv.storage.memory.InMemoryDirectory;
import io.intervalkv.storage.memory.MemoryEngine;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LogSpaceTest extends ScriptedClusterFixture {
  @Test
  void truncatesTheLogBesideAShardThatCannotCommit() {
    SimulatedNode leader = cluster.findLeader(1).orElseThrow();
    FrameRule appends =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.message() instanceof PeerFrame.RaftFrame raftFrame
                        && raftFrame.shardId() == 1
                        && raftFrame.message() instanceof RaftMessage.AppendRequest);
    Transaction stalled = database.beginTransaction();
    stalled.put(keys.getFirst(), VALUE);
    var _ = stalled.commitAsync();

    for (int index = 0; index < 200; index++) {
      Transaction transaction = database.beginTransaction();
      transaction.put(keys.getLast(), new byte[20_000]);
      cluster.waitForResult(transaction.commitAsync());
      cluster.getScheduler().advanceTime(Duration.ofMillis(50));
    }

    assertThat(measureBytes(leader.getDisk().logDirectories().getFirst())).isLessThan(1_500_000);
    appends.remove();
    cluster.waitUntilHealthy();
  }

  /** Segments have 64 KiB, and 256 KiB are retained. */
  @Test
  void returnsTheRetainedLogWhileCompactionsLackSpace() {
    SimulatedNode node = cluster.getNodes().getFirst();
    InMemoryDirectory log = node.getDisk().logDirectories().getFirst();
    MemoryEngine engine = node.getDisk().engines().getFirst();
    writeValues();
    long normalBytes = measureBytes(log);

    engine.setCompactionsPaused(true);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));
    assertThat(measureBytes(log)).isLessThan(normalBytes - (128 << 10));

    node.cutPower();
    node.start();
    engine.setCompactionsPaused(false);
    writeValues();
    assertThat(measureBytes(log)).isGreaterThan(256 << 10);
    new ReplicaComparator(cluster).waitForConvergence();
    assertThat(cluster.getServerEventCount("snapshots_installed")).isZero();
  }

  /** Without a flush, the log would grow beyond the 256 KiB that it otherwise retains. */
  @Test
  void flushesEachSegmentOnAnAlmostFullDisk() {
    SimulatedNode node = cluster.getNodes().getFirst();
    node.getDisk().engines().getFirst().setDiskSpace(new DiskSpace(80L << 20, 1L << 30));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(2));
    SplittableRandom random = new SplittableRandom(1);

    for (int index = 0; index < 200; index++) {
      byte[] value = new byte[4_000];
      random.nextBytes(value);
      Transaction transaction = database.beginTransaction();
      transaction.put(keys.getLast(), value);
      cluster.waitForResult(transaction.commitAsync());
      cluster.getScheduler().advanceTime(Duration.ofMillis(50));
      assertThat(measureBytes(node.getDisk().logDirectories().getFirst())).isLessThan(300 << 10);
    }
  }

  private void writeValues() {
    cluster.waitUntilHealthy();
    for (int index = 0; index < 40; index++) {
      Transaction transaction = database.beginTransaction();
      transaction.put(keys.getLast(), new byte[20_000]);
      cluster.waitForResult(transaction.commitAsync());
    }
    cluster.getScheduler().advanceTime(Duration.ofSeconds(3));
  }

  static long measureBytes(InMemoryDirectory directory) {
    long sizeBytes = 0;
    for (String name : directory.listFiles()) {
      try (StorageFile file = directory.openFile(name)) {
        sizeBytes += file.getSizeBytes();
      }
    }
    return sizeBytes;
  }
}
