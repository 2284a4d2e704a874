package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.Key;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The intents whose holders only read the key, and the other readers that rely on each. Such an
 * intent passes from one of these to the next, and to its queue only after the last.
 */
final class SharedIntents {
  private final Map<Key, SequencedSet<IntentOwner>> readersByKey = new HashMap<>();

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
