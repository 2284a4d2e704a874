package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.loop.MemoryLoader;
import io.intervalkv.server.shard.concurrency.AttemptTable;
import io.intervalkv.server.shard.concurrency.IntentLease;
import io.intervalkv.server.shard.concurrency.KeyState;
import io.intervalkv.server.shard.concurrency.KeyTable;
import io.intervalkv.server.shard.concurrency.RangeTable;
import io.intervalkv.server.shard.concurrency.ShardAttempt;
import io.intervalkv.server.shard.replicated.ShardCommand.PendingWrite;
import io.intervalkv.server.statemachine.Responder;
import java.util.ArrayList;
import java.util.List;

/**
 * Loads the state that a batch of requests or replies will use into the CPU cache. That state has
 * left the cache since its previous use, so a chain of references misses once per link. Each short
 * loop here loads one link of many chains, whose misses then overlap. See
 * journal/leader-cache-misses.md.
 *
 * <p>The {@code prefetch} methods of all classes change nothing. They return a meaningless sum of
 * what they have loaded, for {@link MemoryLoader#consumeValue}.
 */
final class Prefetcher {
  /** The memory of many more keys or ids would leave the cache before its use. */
  private static final int MAX_ELEMENT_COUNT = 256;

  private final KeyTable keyTable;
  private final RangeTable ranges;
  private final AttemptTable attemptTable;
  private final IntentTable intents;
  private final MemoryLoader loader = new MemoryLoader();

  // From the announced requests.
  private final List<Key> keys = new ArrayList<>();
  private final List<Key> writtenKeys = new ArrayList<>();
  private final List<AttemptId> ids = new ArrayList<>();
  private final long[] ownerIds = new long[MAX_ELEMENT_COUNT];
  private int ownerCount;

  // Empty between calls.
  private final List<Key> newKeys = new ArrayList<>();
  private final List<ShardAttempt> attempts = new ArrayList<>();
  private final List<PendingWrite> writes = new ArrayList<>();
  private final List<KeyState> states = new ArrayList<>();
  private final List<KeyState> heldStates = new ArrayList<>();
  private final List<KeyState> writtenStates = new ArrayList<>();
  private final List<Responder> responders = new ArrayList<>();

  Prefetcher(KeyTable keyTable, RangeTable ranges, AttemptTable attemptTable, IntentTable intents) {
    this.keyTable = keyTable;
    this.ranges = ranges;
    this.attemptTable = attemptTable;
    this.intents = intents;
  }

  /** {@code request} may be invalid, and may never be served. */
  void addRequest(Request request) {
    if (request instanceof Request.Read read) {
      for (int index = 0; index < read.keys().size() && hasCapacity(keys); index++) {
        keys.add(read.keys().get(index));
      }
      if (read.claim() != null) {
        addOwnerId(read.claim().ownerId());
      }
    } else if (request instanceof Request.Prepare prepare && hasCapacity(ids)) {
      ids.add(prepare.id());
      addOwnerId(prepare.intentOwnerId());
      for (int index = 0; index < prepare.accesses().size() && hasCapacity(keys); index++) {
        KeyAccess access = prepare.accesses().get(index);
        keys.add(access.key());
        if (access.isWrite()) {
          writtenKeys.add(access.key());
        }
      }
    } else if (request instanceof Request.Decide decide && hasCapacity(ids)) {
      ids.add(decide.id());
    }
  }

  private void addOwnerId(long ownerId) {
    if (ownerCount < ownerIds.length) {
      ownerIds[ownerCount++] = ownerId;
    }
  }

  private static boolean hasCapacity(List<?> elements) {
    return elements.size() < MAX_ELEMENT_COUNT;
  }

  /** Prefetches for the requests that were added since the last call. */
  void prefetchRequests() {
    if (!keys.isEmpty() || !ids.isEmpty()) {
      loadTables();
      loadStates();
      loadWrites();
    }
  }

  /** Prefetches for the {@code callbacks} of an applied entry. */
  void prefetchReplies(List<Runnable> callbacks) {
    List<?> uncheckedCallbacks = callbacks;
    for (int index = 0; index < callbacks.size(); index++) {
      // A cast would load the callback.
      loader.addObject(uncheckedCallbacks.get(index));
    }
    loader.loadMemory();
    for (int index = 0; index < callbacks.size(); index++) {
      if (callbacks.get(index) instanceof PointRead read) {
        responders.add(read.responder);
        states.add(read.getFirstState());
      } else if (callbacks.get(index) instanceof PendingStateReply reply) {
        responders.add(reply.responder());
        loader.addObject(reply.state());
      }
    }
    long sum = 0;
    for (int index = 0; index < responders.size(); index++) {
      sum += responders.get(index).prefetchReply();
    }
    sum += prefetchStates(states);
    for (int index = 0; index < states.size(); index++) {
      KeyState state = states.get(index);
      keyTable.getCache().collectEntry(state, /* includesOlderVersions= */ false, loader);
      // The intent keeps the state of a claimed key in the table.
      IntentLease lease = state.getIntentLease();
      sum += lease == null ? keyTable.prefetchSlots(state.getKey()) : lease.prefetchFields();
    }
    loader.loadMemory();
    loader.consumeValue(sum);
    responders.clear();
    states.clear();
  }

  /** Loads the slots of the keys and ids, and collects the states and attempts that they have. */
  private void loadTables() {
    long sum = 0;
    for (int index = 0; index < keys.size(); index++) {
      sum += keyTable.prefetchStateSlot(keys.get(index));
    }
    for (int index = 0; index < writtenKeys.size(); index++) {
      sum += ranges.prefetchSlot(writtenKeys.get(index));
    }
    for (int index = 0; index < ids.size(); index++) {
      sum += attemptTable.prefetchSlots(ids.get(index));
    }
    for (int index = 0; index < ownerCount; index++) {
      sum += intents.prefetchOwnerSlot(ownerIds[index]);
    }
    loader.consumeValue(sum);
    for (int index = 0; index < keys.size(); index++) {
      if (!keyTable.collectProbableState(keys.get(index), states)) {
        newKeys.add(keys.get(index));
      }
    }
    for (int index = 0; index < ids.size(); index++) {
      attemptTable.collectProbableAttempt(ids.get(index), attempts);
    }
    keys.clear();
    writtenKeys.clear();
    ids.clear();
    ownerCount = 0;
  }

  /**
   * Loads the collected states and attempts, and the rows of the other keys. Collects the first key
   * of each attempt, which is usually its only one.
   */
  private void loadStates() {
    long sum = 0;
    for (int index = 0; index < newKeys.size(); index++) {
      sum += keyTable.prefetchRowSlots(newKeys.get(index));
    }
    sum += prefetchStates(states);
    for (int index = 0; index < attempts.size(); index++) {
      sum += attempts.get(index).prefetchVote();
    }
    for (int index = 0; index < states.size(); index++) {
      KeyState state = states.get(index);
      IntentLease lease = state.getIntentLease();
      sum += state.getKey().getEncodedLength() + (lease == null ? 0 : lease.prefetchFields());
    }
    for (int index = 0; index < attempts.size(); index++) {
      ShardAttempt attempt = attempts.get(index);
      if (attempt.getHeldStates().length > 0) {
        heldStates.add(attempt.getHeldStates()[0]);
        if (!attempt.getAccept().writes().isEmpty()) {
          writtenStates.add(attempt.getHeldStates()[0]);
          writes.add(attempt.getAccept().writes().get(0));
        }
      }
    }
    loader.consumeValue(sum);
    for (int index = 0; index < newKeys.size(); index++) {
      keyTable.collectProbableRow(newKeys.get(index), loader);
    }
    newKeys.clear();
    states.clear();
    attempts.clear();
  }

  /** Loads what decisions release and install. */
  private void loadWrites() {
    long sum = prefetchStates(heldStates);
    for (int index = 0; index < writes.size(); index++) {
      byte[] value = writes.get(index).value();
      sum += value == null ? 0 : value.length;
    }
    for (int index = 0; index < writes.size(); index++) {
      KeyState state = writtenStates.get(index);
      sum += ranges.prefetchSlot(state.getKey());
      keyTable.getCache().collectEntry(state, /* includesOlderVersions= */ true, loader);
      byte[] value = writes.get(index).value();
      if (value != null) {
        loader.addBytes(value, 0, value.length);
      }
    }
    loader.loadMemory();
    loader.consumeValue(sum);
    heldStates.clear();
    writtenStates.clear();
    writes.clear();
  }

  private static long prefetchStates(List<KeyState> keyStates) {
    long sum = 0;
    for (int index = 0; index < keyStates.size(); index++) {
      sum += keyStates.get(index).prefetchFields();
    }
    return sum;
  }
}
