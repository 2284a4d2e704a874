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

  private record UndecidedAdd(CounterAdd add, long lower) {}

  /** In the order of their votes. */
  private final LinkedHashMap<KeyHolder, UndecidedAdd> undecidedAdds = new LinkedHashMap<>();

  // Multisets over the undecided adds, as counts by value. A hot counter has hundreds of them, so
  // no step may visit all.
  private final TreeMap<Long, Integer> lowers = new TreeMap<>();

  /** How low the counter's lowest possible value may be, for the {@code min} of each add. */
  private final TreeMap<Long, Integer> floors = new TreeMap<>();

  /** How high its highest possible value may be, for the {@code max} of each add. */
  private final TreeMap<Long, Integer> ceilings = new TreeMap<>();

  // The sums of the undecided deltas by sign. They may wrap around, like unsettledSum.
  private long negativeSum;
  private long positiveSum;

  /** The sum of the committed deltas at each version above the latest row. */
  private final TreeMap<Long, Long> unsettledDeltas = new TreeMap<>();

  /** May wrap around: only its sum with the latest row's value is in range. */
  private long unsettledSum;

  public Set<KeyHolder> getAdders() {
    return undecidedAdds.keySet();
  }

  void addUndecided(KeyHolder adder, CounterAdd add) {
    UndecidedAdd undecided = new UndecidedAdd(add, adder.getLower());
    undecidedAdds.put(adder, undecided);
    countAdd(undecided, 1);
  }

  /** Returns whether {@code adder} had an undecided add. */
  boolean removeUndecided(KeyHolder adder) {
    UndecidedAdd undecided = undecidedAdds.remove(adder);
    if (undecided != null) {
      countAdd(undecided, -1);
    }
    return undecided != null;
  }

  /** {@code change} is 1 for a new add, and -1 for one that has ended. */
  private void countAdd(UndecidedAdd undecided, int change) {
    CounterAdd add = undecided.add();
    long negativeDelta = Math.min(add.delta(), 0);
    long positiveDelta = Math.max(add.delta(), 0);
    negativeSum += change * negativeDelta;
    positiveSum += change * positiveDelta;
    countValue(lowers, undecided.lower(), change);
    // The lowest possible value lacks a positive delta, and the highest one a negative delta.
    countValue(floors, subtractSaturated(add.min(), positiveDelta), change);
    countValue(ceilings, subtractSaturated(add.max(), negativeDelta), change);
  }

  private static void countValue(Map<Long, Integer> counts, long value, int change) {
    counts.merge(value, change, (count, addend) -> count + addend == 0 ? null : count + addend);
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
    return lowers.isEmpty() ? Long.MAX_VALUE : lowers.firstKey();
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
    long lowest = latestRowValue + unsettledSum + negativeSum;
    long highest = latestRowValue + unsettledSum + positiveSum;
    if (!newAdd.isAllowedAt(lowest) || !newAdd.isAllowedAt(highest)) {
      boolean isAlwaysBelow = addSaturated(highest, newAdd.delta()) < newAdd.min();
      boolean isAlwaysAbove = addSaturated(lowest, newAdd.delta()) > newAdd.max();
      return lowest == highest || isAlwaysBelow || isAlwaysAbove
          ? BoundCheckResult.NEVER
          : BoundCheckResult.SOMETIMES;
    }
    boolean keepsOtherBounds =
        undecidedAdds.isEmpty()
            || (lowest + Math.min(newAdd.delta(), 0) >= floors.lastKey()
                && highest + Math.max(newAdd.delta(), 0) <= ceilings.firstKey());
    return keepsOtherBounds ? BoundCheckResult.ALWAYS : BoundCheckResult.SOMETIMES;
  }

  private static long subtractSaturated(long value, long subtrahend) {
    // The complement reverses the order of all values, and unlike a negation cannot overflow.
    return ~addSaturated(~value, subtrahend);
  }

  private static long addSaturated(long value, long delta) {
    long sum = value + delta;
    if (delta > 0) {
      return sum < value ? Long.MAX_VALUE : sum;
    }
    return sum > value ? Long.MIN_VALUE : sum;
  }
}
