package io.intervalkv.simulation.network;

import io.intervalkv.simulation.runtime.Machine;
import java.util.List;

/**
 * Blocks the packets from {@code sources} to {@code targets}.
 *
 * @param isSymmetric whether the opposite direction is blocked too
 * @param isLossy whether blocked frames are lost. Otherwise they arrive after the partition ends,
 *     as TCP would retransmit them.
 */
public record Partition(
    List<Machine> sources, List<Machine> targets, boolean isSymmetric, boolean isLossy) {
  boolean blocksLink(Machine source, Machine target) {
    return (sources.contains(source) && targets.contains(target))
        || (isSymmetric && sources.contains(target) && targets.contains(source));
  }
}
