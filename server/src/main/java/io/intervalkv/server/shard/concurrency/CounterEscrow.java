package io.intervalkv.server.shard.concurrency;

import io.intervalkv.protocol.CounterAdd;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A leader's view of the adds to one counter that its latest row does not include. */
public final class CounterEscrow {
  /** Whether a new add keeps all bounds, whichever undecided adds commit and in whichever order. */
  enum BoundCheckResult {
    ALWAYS,
    SOMETIMES,
    NEVER
  }

  /** In the order of their votes. */
  private final LinkedHashMap<KeyHolder, CounterAdd> undecidedAdds = new LinkedHashMap<>();

  /** The sum of the committed deltas at each version above the latest row. */
  private final TreeMap<Long, Long> unsettledDeltas = new TreeMap<>();

  /** May wrap around: only its sum with the latest row's value is in range. */
  private long unsettledSum;

  public Set<KeyHolder> getAdders() {
    return undecidedAdds.keySet();
  }

  void addUndecided(KeyHolder adder, CounterAdd add) {
    undecidedAdds.put(adder, add);
  }

  /** Returns whether {@code adder} had an undecided add. */
  boolean removeUndecided(KeyHolder adder) {
    return undecidedAdds.remove(adder) != null;
  }

  /** Returns whether this is the first unsettled add at {@code version}. */
  boolean addCommitted(long version, long delta) {
    int previousSize = unsettledDeltas.size();
    unsettledDeltas.merge(version, delta, Long::sum);
    unsettledSum += delta;
    return unsettledDeltas.size() > previousSize;
  }

  /** Returns the highest committed version, or 0 if the latest row includes all committed adds. */
  public long getMaxUnsettledVersion() {
    return unsettledDeltas.isEmpty() ? 0 : unsettledDeltas.lastKey();
  }

  /** Returns the lowest version at which an undecided add can commit. */
  long getMinLower() {
    long minLower = Long.MAX_VALUE;
    for (KeyHolder adder : undecidedAdds.keySet()) {
      minLower = Math.min(minLower, adder.getLower());
    }
    return minLower;
  }

  /**
   * Removes and returns the oldest committed version and its delta, if that is below {@code
   * version}.
   */
  Map.@Nullable Entry<Long, Long> pollDeltaBelow(long version) {
    if (unsettledDeltas.isEmpty() || unsettledDeltas.firstKey() >= version) {
      return null;
    }
    Map.Entry<Long, Long> entry = unsettledDeltas.pollFirstEntry();
    unsettledSum -= entry.getValue();
    return entry;
  }

  /**
   * Checks {@code newAdd}, which commits above all committed adds, and protects the undecided ones.
   */
  BoundCheckResult checkAdd(long latestRowValue, CounterAdd newAdd) {
    // These cannot overflow: each is a possible value, which the bounds of an accepted add cover.
    long lowest = latestRowValue + unsettledSum;
    long highest = lowest;
    for (CounterAdd add : undecidedAdds.values()) {
      lowest += Math.min(add.delta(), 0);
      highest += Math.max(add.delta(), 0);
    }
    if (!newAdd.isAllowedAt(lowest) || !newAdd.isAllowedAt(highest)) {
      boolean isAlwaysBelow = addSaturated(highest, newAdd.delta()) < newAdd.min();
      boolean isAlwaysAbove = addSaturated(lowest, newAdd.delta()) > newAdd.max();
      return lowest == highest || isAlwaysBelow || isAlwaysAbove
          ? BoundCheckResult.NEVER
          : BoundCheckResult.SOMETIMES;
    }
    lowest += Math.min(newAdd.delta(), 0);
    highest += Math.max(newAdd.delta(), 0);
    for (CounterAdd add : undecidedAdds.values()) {
      // The extremes of the value before this add exclude its own delta.
      if (!add.isAllowedAt(lowest - Math.min(add.delta(), 0))
          || !add.isAllowedAt(highest - Math.max(add.delta(), 0))) {
        return BoundCheckResult.SOMETIMES;
      }
    }
    return BoundCheckResult.ALWAYS;
  }

  private static long addSaturated(long value, long delta) {
    long sum = value + delta;
    if (delta > 0) {
      return sum < value ? Long.MAX_VALUE : sum;
    }
    return sum > value ? Long.MIN_VALUE : sum;
  }
}
