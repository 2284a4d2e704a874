package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.server.shard.concurrency.IntentLease;
import io.intervalkv.server.shard.concurrency.KeyState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The intents whose holders only read the key, and the other readers that rely on each. Such an
 * intent passes from one of these to the next, and to its queue only after the last.
 */
final class SharedIntents {
  private final Map<Key, SequencedSet<IntentOwner>> readersByKey = new LinkedHashMap<>();
  private final EventLoop loop;

  SharedIntents(EventLoop loop) {
    this.loop = loop;
  }

  boolean isShared(Key key) {
    return !readersByKey.isEmpty() && readersByKey.containsKey(key);
  }

  /** Must follow each grant of the intent. An intent that is not shared loses its other readers. */
  void setShared(Key key, boolean isShared) {
    if (isShared) {
      readersByKey.computeIfAbsent(key, _ -> new LinkedHashSet<>());
    } else if (!readersByKey.isEmpty()) {
      readersByKey.remove(key);
    }
  }

  /** Has no effect unless the intent is shared. */
  void addReader(Key key, IntentOwner reader) {
    SequencedSet<IntentOwner> readers = readersByKey.get(key);
    if (readers != null) {
      readers.add(reader);
    }
  }

  /**
   * Returns the lease that the attempt with {@code otherOwnerId} has to respect: that of the oldest
   * other attempt that shares the intent and has not expired, or else that of the holder.
   */
  @Nullable IntentLease findEffectiveLease(KeyState state, long otherOwnerId) {
    IntentLease holder = state.getIntentLease();
    SequencedSet<IntentOwner> readers =
        readersByKey.isEmpty() ? null : readersByKey.get(state.getKey());
    if (holder == null || readers == null) {
      return holder;
    }
    long nowNanos = loop.getMonotonicNanos();
    readers.removeIf(reader -> reader.isReleased);
    IntentLease oldest = holder.isExpired(nowNanos) ? null : holder;
    for (IntentOwner reader : readers) {
      if ((oldest == null || reader.getStartMicros() < oldest.getStartMicros())
          && reader.getOwnerId() != otherOwnerId
          && !reader.isExpired(nowNanos)) {
        oldest = reader;
      }
    }
    return oldest == null ? holder : oldest;
  }

  /** Returns the keys whose intents each reader shares without being their holder. */
  Map<IntentOwner, List<Key>> groupKeysByReader() {
    Map<IntentOwner, List<Key>> keysByReader = new LinkedHashMap<>();
    readersByKey.forEach(
        (key, readers) ->
            readers.forEach(
                reader -> keysByReader.computeIfAbsent(reader, _ -> new ArrayList<>()).add(key)));
    return keysByReader;
  }

  /** Returns the successor of a holder that has ended, or null if the intent is now free. */
  @Nullable IntentOwner pollReader(Key key) {
    SequencedSet<IntentOwner> readers = readersByKey.isEmpty() ? null : readersByKey.get(key);
    while (readers != null && !readers.isEmpty()) {
      IntentOwner reader = readers.removeFirst();
      if (!reader.isReleased) {
        return reader;
      }
    }
    setShared(key, false);
    return null;
  }
}
