package io.intervalkv.simulation.workload;

import io.intervalkv.client.Change;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.runtime.SimulationFailure;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Every version of the rows that a consumer has from one snapshot and the changes after it. */
final class ChangeCopy {
  private final Map<Key, NavigableMap<Long, Change>> changesByKey = new TreeMap<>();
  private long watermark;

  ChangeCopy(List<VersionedValue> rows, long snapshotVersion) {
    addChanges(
        rows.stream()
            .map(
                row ->
                    new Change(row.key(), row.writeVersion(), row.typedValue(), row.expiryTime()))
            .toList(),
        0);
    watermark = snapshotVersion;
  }

  /** Fails unless each change follows its key's last one, and {@code cursorWatermark}. */
  void addChanges(List<Change> changes, long cursorWatermark) {
    for (Change change : changes) {
      NavigableMap<Long, Change> versions =
          changesByKey.computeIfAbsent(change.key(), _ -> new TreeMap<>());
      if (change.version() <= cursorWatermark || versions.ceilingKey(change.version()) != null) {
        throw new SimulationFailure(
            "%s follows the watermark %d and the versions %s"
                .formatted(change, cursorWatermark, versions.keySet()));
      }
      versions.put(change.version(), change);
    }
  }

  /**
   * Returns the versions to check: {@code newWatermark} if it has risen, and the predecessor of
   * each change that it completes, at which a missing earlier change of that key is visible.
   */
  List<Long> advanceWatermark(long newWatermark) {
    long oldWatermark = watermark;
    if (newWatermark < oldWatermark) {
      throw new SimulationFailure("the watermark fell from " + watermark + " to " + newWatermark);
    }
    watermark = newWatermark;
    return newWatermark == oldWatermark
        ? List.of()
        : Stream.concat(
                changesByKey.values().stream()
                    .flatMap(
                        versions ->
                            versions
                                .subMap(oldWatermark, false, newWatermark, true)
                                .keySet()
                                .stream())
                    .map(version -> version - 1),
                Stream.of(newWatermark))
            .distinct()
            .toList();
  }

  /** Returns the present rows at {@code version} in key order, as an enumeration reports them. */
  List<VersionedValue> listRows(long version) {
    return changesByKey.values().stream()
        .map(versions -> versions.floorEntry(version))
        .filter(entry -> entry != null && entry.getValue().value() != null)
        .map(Map.Entry::getValue)
        .map(
            change ->
                new VersionedValue(
                    change.key(),
                    change.value(),
                    change.version(),
                    change.version(),
                    version,
                    change.expiryTime()))
        .toList();
  }
}
