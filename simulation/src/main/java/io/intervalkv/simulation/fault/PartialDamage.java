package io.intervalkv.simulation.fault;

import io.intervalkv.server.formation.NodeRecordFile;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedDisk;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.runtime.Draws;
import io.intervalkv.simulation.runtime.Trace;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.file.StorageFile;
import io.intervalkv.storage.memory.InMemoryDirectory;
import io.intervalkv.storage.memory.MemoryEngine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Damages single replicas, logs and state stores, in a minority of each shard at a time. */
final class PartialDamage {
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Trace trace;

  PartialDamage(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.random = cluster.getScheduler().createRandom();
    this.trace = cluster.getScheduler().getTrace();
  }

  /** Damages a filter or one entry of a state store. */
  void corruptState(SimulatedNode node) {
    MemoryEngine engine = Draws.drawElement(random, node.getDisk().engines());
    KeySpace keySpace = Draws.drawElement(random, List.of(KeySpace.values()));
    List<byte[]> keys = engine.listKeys(keySpace);
    if (cluster.getConfiguration().replicationFactor() == 1
        || !DiskDamage.isInFormedCluster(node)) {
      return;
    }
    if (keys.isEmpty()) {
      trace.recordEvent("node.corrupted_filter", node.getMachine());
      engine.corruptFilter();
      return;
    }
    byte[] key = Draws.drawElement(random, keys);
    // Any replica may meet a damaged row while it searches for its namespaces.
    if (keySpace == KeySpace.ROWS
        || keySpace == KeySpace.LARGE_ROWS
        || key.length < Integer.BYTES) {
      if (cluster.canWipeDisk(node)) {
        trace.recordEvent("node.corrupted_state", node.getMachine() + " " + keySpace);
        engine.corruptEntry(keySpace, key);
        node.markDamaged(/* isLatent= */ false);
      }
      return;
    }
    int shardId = ByteBuffer.wrap(key).getInt();
    long otherCount =
        cluster.getNodes().stream()
            .filter(other -> !other.equals(node) && other.isMissingShard(shardId))
            .count();
    if (otherCount < cluster.getConfiguration().replicationFactor() / 2) {
      trace.recordEvent("node.corrupted_shard_state", node.getMachine() + " shard " + shardId);
      engine.corruptEntry(keySpace, key);
      node.markShardDamaged(shardId);
    }
  }

  void corruptOpenLog(SimulatedNode node) {
    if (!DiskDamage.isInFormedCluster(node) || !cluster.canWipeDisk(node)) {
      return;
    }
    InMemoryDirectory directory = Draws.drawElement(random, node.getDisk().logDirectories());
    for (String name : Draws.drawSubset(random, directory.listFiles(), 1)) {
      try (StorageFile file = directory.openFile(name)) {
        if (file.getSizeBytes() > 0) {
          trace.recordEvent("node.corrupted_open_log", node.getMachine() + " " + name);
          directory.corruptByte(name, random.nextLong(file.getSizeBytes()));
          node.markDamaged(/* isLatent= */ true);
        }
      }
    }
  }

  /** Stops the node and destroys some of its files, or returns false. */
  boolean loseFiles(SimulatedNode node) {
    if (!DiskDamage.isInFormedCluster(node) || !cluster.canWipeDisk(node)) {
      return false;
    }
    node.kill();
    SimulatedDisk disk = node.getDisk().copyBlocks();
    List<InMemoryDirectory> logDirectories = new ArrayList<>(disk.logDirectories());
    List<MemoryEngine> engines = new ArrayList<>(disk.engines());
    int loopIndex = random.nextInt(engines.size());
    switch (random.nextInt(3)) {
      case 0 -> {
        trace.recordEvent("node.emptied_log", node.getMachine());
        logDirectories.set(loopIndex, new InMemoryDirectory(random.nextLong()));
      }
      case 1 -> {
        trace.recordEvent("node.emptied_state", node.getMachine());
        engines.set(loopIndex, new MemoryEngine());
      }
      default -> {
        trace.recordEvent("node.lost_record", node.getMachine());
        Stream.of(NodeRecordFile.FILE_NAME, NodeRecordFile.COPY_NAME)
            .forEach(name -> disk.nodeDirectory().createFile(name).close());
        disk.nodeDirectory().syncDirectory();
      }
    }
    node.replaceDisk(new SimulatedDisk(disk.nodeDirectory(), logDirectories, engines));
    return true;
  }
}
