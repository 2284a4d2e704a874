package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.codec.SmallList;
import io.intervalkv.server.shard.concurrency.IntentLease;
import io.intervalkv.server.shard.concurrency.KeyState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The intents of one attempt on one shard. Only the {@link IntentTable} modifies them. */
final class IntentOwner extends IntentLease {
  /**
   * The first key whose intent was granted, and the later ones, which are rare. All are pinned.
   * Other owners may have taken over the intents of some.
   */
  private @Nullable KeyState firstState;

  private @Nullable List<KeyState> laterStates;

  SmallList<ScanRange> ranges = SmallList.getEmpty();
  long connectionId;

  /** The requests that are queued for an intent. */
  int queuedRequestCount;

  /** What the intents have added to the loop's budget. */
  long countedBytes;

  boolean isRenewed;
  boolean isReleased;

  IntentOwner(long ownerId, long startMicros) {
    super(ownerId, startMicros);
  }

  int getStateCount() {
    return (firstState == null ? 0 : 1) + (laterStates == null ? 0 : laterStates.size());
  }

  @Nullable KeyState findFirstState() {
    return firstState;
  }

  void addState(KeyState state) {
    if (firstState == null) {
      firstState = state;
      return;
    }
    if (laterStates == null) {
      laterStates = new ArrayList<>();
    }
    laterStates.add(state);
  }

  /** Returns the keys whose intents no other owner has taken over. */
  List<Key> listClaimedKeys() {
    return Stream.concat(
            Stream.ofNullable(firstState), Stream.ofNullable(laterStates).flatMap(List::stream))
        .filter(state -> equals(state.getIntentLease()))
        .map(KeyState::getKey)
        .toList();
  }

  KeyState removeLastState() {
    if (laterStates != null && !laterStates.isEmpty()) {
      return laterStates.removeLast();
    }
    KeyState state = Objects.requireNonNull(firstState, "owner has no key");
    firstState = null;
    return state;
  }

  @Override
  public long prefetchFields() {
    return super.prefetchFields() + (firstState == null ? 0 : 1);
  }
}
