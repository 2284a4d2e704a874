package io.intervalkv.simulation.fault;

import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedDisk;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.runtime.Draws;
import io.intervalkv.simulation.runtime.Trace;
import io.intervalkv.storage.file.StorageFile;
import io.intervalkv.storage.memory.InMemoryDirectory;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rolls disks back and corrupts them. */
final class DiskDamage {

  private final RandomGenerator random;
  private final Trace trace;

  DiskDamage(SimulatedCluster cluster) {
    random = cluster.getScheduler().createRandom();
    trace = cluster.getScheduler().getTrace();
  }

  /** Returns null unless the node runs in a cluster that has formed. */
  @Nullable SimulatedDisk createBackup(SimulatedNode node) {
    if (!isInFormedCluster(node)) {
      return null;
    }
    return node.getDisk().copyBlocks();
  }

  /** Stops the node, and restores all of {@code backup} or a random subset of its directories. */
  void restoreBackup(SimulatedNode node, SimulatedDisk backup) {
    boolean isPartial = Draws.drawChance(random, 0.3);
    trace.recordEvent(isPartial ? "node.partly_old_disk" : "node.old_disk", node.getMachine());
    SimulatedDisk current = node.getDisk();
    SimulatedDisk extended = backup.addLoops(current.engines().size(), random);
    node.kill();
    node.replaceDisk(
        isPartial
            ? new SimulatedDisk(
                random.nextBoolean() ? backup.nodeDirectory() : current.nodeDirectory(),
                mixElements(extended.logDirectories(), current.logDirectories()),
                mixElements(extended.engines(), current.engines()))
            : backup);
  }

  /** Stops the node and changes one byte, or returns false unless its cluster has formed. */
  boolean corruptFile(SimulatedNode node) {
    if (!isInFormedCluster(node)) {
      return false;
    }
    node.stopForCorruption();
    if (random.nextBoolean()) {
      trace.recordEvent("node.corrupted_last_write", node.getMachine());
      Draws.drawElement(random, node.getDisk().logDirectories()).corruptLastWrite();
      return true;
    }
    InMemoryDirectory directory = Draws.drawElement(random, node.getDisk().listDirectories());
    for (String name : Draws.drawSubset(random, directory.listFiles(), 1)) {
      try (StorageFile file = directory.openFile(name)) {
        long sizeBytes = file.getSizeBytes();
        if (sizeBytes > 0) {
          trace.recordEvent("node.corrupted_byte", node.getMachine() + " " + name);
          directory.corruptByte(name, random.nextLong(sizeBytes));
        }
      }
    }
    return true;
  }

  /**
   * Cuts the power and erases the last synced writes of each log, or returns false unless the node
   * runs in a cluster that has formed.
   */
  boolean eraseLogTails(SimulatedNode node) {
    if (!isInFormedCluster(node)) {
      return false;
    }
    trace.recordEvent("node.erased_log_tails", node.getMachine());
    node.eraseLogTails(random);
    return true;
  }

  static boolean isInFormedCluster(SimulatedNode node) {
    return node.getReplicas().stream().anyMatch(replica -> replica.term() > 0);
  }

  private <T> List<T> mixElements(List<T> first, List<T> second) {
    return IntStream.range(0, first.size())
        .mapToObj(
            index -> (random.nextBoolean() || index >= second.size() ? first : second).get(index))
        .toList();
  }
}
