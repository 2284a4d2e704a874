package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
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
  private final List<AttemptId> ids = new ArrayList<>();
  private final long[] ownerIds = new long[MAX_ELEMENT_COUNT];
  private int ownerCount;

  // Empty between calls.
  private final List<ShardAttempt> attempts = new ArrayList<>();
  private final List<PendingWrite> writes = new ArrayList<>();
  private final List<KeyState> states = new ArrayList<>();
  private final List<KeyState> valueStates = new ArrayList<>();
  private final List<IntentLease> leases = new ArrayList<>();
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
        keys.add(prepare.accesses().get(index).key());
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
      loadAttempts();
      loadStates();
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
        valueStates.add(read.getFirstState());
      } else if (callbacks.get(index) instanceof PendingStateReply reply) {
        responders.add(reply.responder());
        loader.addObject(reply.state());
      }
    }
    long sum = 0;
    for (int index = 0; index < responders.size(); index++) {
      sum += responders.get(index).prefetchReply();
    }
    loader.consumeValue(sum);
    responders.clear();
    loadStates();
  }

  /** Loads the slots of the keys and ids, and collects the states and attempts that they have. */
  private void loadTables() {
    long sum = 0;
    for (int index = 0; index < keys.size(); index++) {
      sum += keyTable.prefetchLookup(keys.get(index)) + ranges.prefetchSlot(keys.get(index));
    }
    for (int index = 0; index < ids.size(); index++) {
      sum += attemptTable.prefetchSlots(ids.get(index));
    }
    for (int index = 0; index < ownerCount; index++) {
      sum += intents.prefetchOwnerSlot(ownerIds[index]);
    }
    loader.consumeValue(sum);
    for (int index = 0; index < keys.size(); index++) {
      keyTable.collectProbableState(keys.get(index), states, loader);
    }
    for (int index = 0; index < ids.size(); index++) {
      attemptTable.collectProbableAttempt(ids.get(index), attempts);
    }
    keys.clear();
    ids.clear();
    ownerCount = 0;
  }

  /** Loads the attempts, and collects the first key of each, which is usually its only one. */
  private void loadAttempts() {
    long sum = 0;
    for (int index = 0; index < attempts.size(); index++) {
      sum += attempts.get(index).prefetchVote();
    }
    for (int index = 0; index < attempts.size(); index++) {
      ShardAttempt attempt = attempts.get(index);
      if (attempt.getHeldStates().length > 0) {
        states.add(attempt.getHeldStates()[0]);
        if (!attempt.getAccept().writes().isEmpty()) {
          valueStates.add(attempt.getHeldStates()[0]);
          writes.add(attempt.getAccept().writes().get(0));
        }
      }
    }
    for (int index = 0; index < writes.size(); index++) {
      byte[] value = writes.get(index).value();
      sum += value == null ? 0 : value.length;
    }
    loader.consumeValue(sum);
    for (int index = 0; index < writes.size(); index++) {
      byte[] value = writes.get(index).value();
      if (value != null) {
        loader.addBytes(value, 0, value.length);
      }
    }
    attempts.clear();
    writes.clear();
  }

  /** Loads the collected states with their keys, slots, leases and values. */
  private void loadStates() {
    long sum = 0;
    for (int index = 0; index < states.size(); index++) {
      sum += states.get(index).prefetchFields();
    }
    for (int index = 0; index < states.size(); index++) {
      Key key = states.get(index).getKey();
      sum += key.getEncodedLength() + keyTable.prefetchSlots(key) + ranges.prefetchSlot(key);
    }
    for (int index = 0; index < states.size(); index++) {
      IntentLease lease = states.get(index).getIntentLease();
      if (lease != null) {
        leases.add(lease);
      }
    }
    for (int index = 0; index < valueStates.size(); index++) {
      keyTable.getCache().collectEntry(valueStates.get(index), loader);
    }
    for (int index = 0; index < leases.size(); index++) {
      sum += leases.get(index).prefetchFields();
    }
    loader.loadMemory();
    loader.consumeValue(sum);
    states.clear();
    valueStates.clear();
    leases.clear();
  }
}
