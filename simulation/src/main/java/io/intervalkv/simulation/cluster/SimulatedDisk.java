package io.intervalkv.simulation.cluster;

import io.intervalkv.storage.memory.InMemoryDirectory;
import io.intervalkv.storage.memory.MemoryEngine;
import io.intervalkv.storage.state.StateStore;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The files and storage engines of one node, across restarts. */
public record SimulatedDisk(
    InMemoryDirectory nodeDirectory,
    List<InMemoryDirectory> logDirectories,
    List<MemoryEngine> engines) {
  static SimulatedDisk createEmpty(int loopCount, RandomGenerator random) {
    return new SimulatedDisk(
        new InMemoryDirectory(random.nextLong()),
        random.longs(loopCount).mapToObj(InMemoryDirectory::new).toList(),
        Stream.generate(MemoryEngine::new).limit(loopCount).toList());
  }

  /** Returns this disk with empty directories for any missing ones of {@code loopCount} loops. */
  public SimulatedDisk addLoops(int loopCount, RandomGenerator random) {
    if (loopCount <= engines.size()) {
      return this;
    }
    SimulatedDisk added = createEmpty(loopCount - engines.size(), random);
    return new SimulatedDisk(
        nodeDirectory,
        Stream.concat(logDirectories.stream(), added.logDirectories.stream()).toList(),
        Stream.concat(engines.stream(), added.engines.stream()).toList());
  }

  /** Returns what rolling the volume back to this instant would leave. */
  public SimulatedDisk copyBlocks() {

    return new SimulatedDisk(
        nodeDirectory.copyBlocks(),
        logDirectories.stream().map(InMemoryDirectory::copyBlocks).toList(),
        engines.stream().map(MemoryEngine::copyEngine).toList());
  }

  public List<Integer> listStoredShardIds() {
    return engines.stream()
        .flatMap(engine -> StateStore.listStoredShardIds(engine).stream())
        .toList();
  }

  public List<InMemoryDirectory> listDirectories() {
    return Stream.concat(Stream.of(nodeDirectory), logDirectories.stream()).toList();
  }
}
