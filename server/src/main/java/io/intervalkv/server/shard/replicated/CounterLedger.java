package io.intervalkv.server.shard.replicated;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.server.shard.replicated.ShardCommand.CommittedAdds;
import io.intervalkv.server.shard.replicated.ShardCommand.PendingAdd;
import io.intervalkv.server.shard.replicated.ShardCommand.Settle;
import io.intervalkv.storage.state.ShardState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The replicated record of adds that are committed but not yet in a row. Adds commit out of version
 * order, so a counter's value at a version is final only once no undecided add can precede it. The
 * leader then logs a {@link Settle}, and this class writes ordinary rows, in version order.
 */
final class CounterLedger {
  private final ShardState store;
  private final Map<AttemptId, CommittedAdds> recordsById = new LinkedHashMap<>();
  private final Map<Key, PriorityQueue<Delta>> deltasByKey = new HashMap<>();

  /** The keys that the current log entry has settled, for records with several adds. */
  private final Map<AttemptId, Set<Key>> settledKeysById = new LinkedHashMap<>();

  private record Delta(long version, long delta, AttemptId id) {
    @Override
    public String toString() {
      return "Delta[version=" + version + ", id=" + id + "]";
    }
  }

  CounterLedger(ShardState store) {
    this.store = store;
  }

  Collection<CommittedAdds> getUnsettledAdds() {
    return recordsById.values();
  }

  /** Adds a record that the store already has. */
  void restoreAdds(CommittedAdds record) {
    recordsById.put(record.id(), record);
    for (PendingAdd add : record.adds()) {
      deltasByKey
          .computeIfAbsent(
              add.key(), _ -> new PriorityQueue<>(2, Comparator.comparingLong(Delta::version)))
          .add(new Delta(record.version(), add.add().delta(), record.id()));
    }
  }

  /** Adds a record, which replaces the attempt's vote in the store. */
  void commitAdds(CommittedAdds record) {
    restoreAdds(record);
    if (store.putVote(record.id(), record) != null) {
      throw new InvariantViolationError("second vote for id=" + record.id());
    }
  }

  void applySettle(Settle settle, @Nullable RowListener listener) {
    PriorityQueue<Delta> deltas = deltasByKey.get(settle.key());
    if (deltas == null) {
      throw new InvariantViolationError("no unsettled add for key " + settle.key());
    }
    long previousVersion = settle.baseVersion();
    long value = settle.baseValue();
    while (!deltas.isEmpty() && deltas.element().version() <= settle.throughVersion()) {
      Delta delta = deltas.remove();
      value += delta.delta();
      removeAdd(delta.id(), settle.key());
      if (deltas.isEmpty() || deltas.element().version() > delta.version()) {
        byte[] row = TaggedValues.encodeCounter(value);
        store.putRow(settle.key(), delta.version(), row, previousVersion);
        if (listener != null) {
          listener.handleRow(settle.key(), previousVersion, delta.version(), row);
        }
        previousVersion = delta.version();
      }
    }
    if (deltas.isEmpty()) {
      deltasByKey.remove(settle.key());
    }
  }

  private void removeAdd(AttemptId id, Key key) {
    CommittedAdds record = Objects.requireNonNull(recordsById.get(id));
    if (record.adds().size() == 1) {
      removeRecord(id);
    } else {
      settledKeysById.computeIfAbsent(id, _ -> new HashSet<>()).add(key);
    }
  }

  /**
   * Ends a log entry. Each record is replaced once: a copy per settled add would take quadratic
   * time and memory, on every replica and again at each replay of the entry.
   */
  void finishEntry() {
    if (!settledKeysById.isEmpty()) {
      settledKeysById.forEach(this::removeSettledAdds);
      settledKeysById.clear();
    }
  }

  private void removeRecord(AttemptId id) {
    recordsById.remove(id);
    store.removeVote(id);
  }

  private void removeSettledAdds(AttemptId id, Set<Key> settledKeys) {
    CommittedAdds record = Objects.requireNonNull(recordsById.get(id));
    if (settledKeys.size() == record.adds().size()) {
      removeRecord(id);
      return;
    }
    List<PendingAdd> remainingAdds = new ArrayList<>(record.adds());
    remainingAdds.removeIf(add -> settledKeys.contains(add.key()));
    CommittedAdds remainder = new CommittedAdds(id, record.version(), remainingAdds);
    recordsById.put(id, remainder);
    store.putVote(id, remainder);
  }
}
