package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.shard.concurrency.AttemptTable;
import io.intervalkv.server.shard.concurrency.KeyState;
import io.intervalkv.server.shard.concurrency.KeyTable;
import io.intervalkv.server.shard.concurrency.ShardAttempt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads the state that a batch of requests or replies will use into the CPU cache, for all leaders
 * of one event loop. That state has left the cache since its previous use, so a chain of references
 * misses once per link. Java has no prefetch instruction, but the iterations of a short loop
 * overlap, and with them their misses. See journal/leader-cache-misses.md.
 *
 * <p>The {@code prefetch} methods of all classes change nothing. They return a meaningless sum of
 * what they have loaded, which keeps the compiler from removing the loads.
 */
public final class Prefetcher {
  /** The tables of one leader. */
  record Tables(KeyTable keys, AttemptTable attempts, IntentTable intents) {}

  /** The memory of many more keys would leave the cache before its use. */
  private static final int MAX_KEY_COUNT = 256;

  /**
   * One key, intent owner or attempt of an announced request. Unlike an element of a long-lived
   * list, a field of a new object needs no write barrier of the garbage collector.
   */
  private record Link<T>(Tables tables, T target, @Nullable Link<T> next) {}

  /** What the announced requests will use, as far as the tables show it without a cache miss. */
  private static final class Batch {
    @Nullable Link<Key> newKeys;
    @Nullable Link<KeyState> states;
    @Nullable Link<IntentOwner> owners;
    @Nullable Link<ShardAttempt> attempts;
    int keyCount;
  }

  private @Nullable Batch openBatch;

  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  /** {@code request} may be invalid, and may never be served. */
  void addRequest(Tables tables, Request request) {
    if (openBatch == null) {
      openBatch = new Batch();
    }
    Batch batch = openBatch;
    if (request instanceof Request.Read read) {
      for (int index = 0; index < read.keys().size() && batch.keyCount < MAX_KEY_COUNT; index++) {
        addKey(batch, tables, read.keys().get(index));
      }
    } else if (request instanceof Request.Prepare prepare) {
      for (int index = 0;
          index < prepare.accesses().size() && batch.keyCount < MAX_KEY_COUNT;
          index++) {
        addKey(batch, tables, prepare.accesses().get(index).key());
      }
      addOwner(batch, tables, prepare.intentOwnerId());
    } else if (request instanceof Request.Decide decide) {
      ShardAttempt attempt = tables.attempts.findProbableAttempt(decide.id());
      if (attempt != null) {
        batch.attempts = new Link<>(tables, attempt, batch.attempts);
      }
    } else if (request instanceof Request.UpdateIntents update) {
      addOwner(batch, tables, update.ownerId());
    }
  }

  private static void addKey(Batch batch, Tables tables, Key key) {
    batch.keyCount++;
    KeyState state = tables.keys.findProbableState(key);
    if (state == null) {
      batch.newKeys = new Link<>(tables, key, batch.newKeys);
    } else {
      batch.states = new Link<>(tables, state, batch.states);
    }
  }

  private static void addOwner(Batch batch, Tables tables, long ownerId) {
    IntentOwner owner = tables.intents.findProbableOwner(ownerId);
    if (owner != null) {
      batch.owners = new Link<>(tables, owner, batch.owners);
    }
  }

  /** Prefetches for the requests that were added since the last call. */
  void prefetchRequests() {
    Batch batch = openBatch;
    if (batch != null) {
      openBatch = null;
      loadedSum += loadFirstLinks(batch) + loadKeys(batch) + loadRows(batch);
    }
  }

  /** Must follow the end of a term. Requests that no leader has served would retain its tables. */
  void discardRequests() {
    openBatch = null;
  }

  private static long loadFirstLinks(Batch batch) {
    long sum = 0;
    for (Link<ShardAttempt> link = batch.attempts; link != null; link = link.next) {
      sum += link.target.prefetchFields();
    }
    for (Link<IntentOwner> link = batch.owners; link != null; link = link.next) {
      sum += link.target.prefetchFields();
    }
    for (Link<KeyState> link = batch.states; link != null; link = link.next) {
      sum += link.target.prefetchFields();
    }
    for (Link<Key> link = batch.newKeys; link != null; link = link.next) {
      sum += link.tables.keys.prefetchRowSlots(link.target);
    }
    return sum;
  }

  /** An attempt or an owner usually has one key on a shard, so its others are not loaded. */
  private static long loadKeys(Batch batch) {
    long sum = 0;
    for (Link<ShardAttempt> link = batch.attempts; link != null; link = link.next) {
      sum += link.target.prefetchVote() + link.tables.attempts.prefetchSlot(link.target);
    }
    for (Link<IntentOwner> link = batch.owners; link != null; link = link.next) {
      KeyState state = link.target.findFirstState();
      sum += state == null ? 0 : link.tables.keys.prefetchRelease(state);
    }
    for (Link<KeyState> link = batch.states; link != null; link = link.next) {
      sum += link.target.getKey().getEncodedLength();
    }
    for (Link<Key> link = batch.newKeys; link != null; link = link.next) {
      sum += link.tables.keys.prefetchRowHeader(link.target);
    }
    return sum;
  }

  /** Loads what decisions install. */
  private static long loadRows(Batch batch) {
    long sum = 0;
    for (Link<ShardAttempt> link = batch.attempts; link != null; link = link.next) {
      KeyState[] states = link.target.getHeldStates();
      sum += states.length == 0 ? 0 : link.tables.keys.prefetchWrite(states[0]);
    }
    return sum;
  }

  /** Prefetches for the {@code callbacks} of an applied entry of the shard with {@code keys}. */
  void prefetchReplies(KeyTable keys, List<Runnable> callbacks) {
    long sum = 0;
    // A cast or a type switch would wait for each callback's header.
    for (Object callback : (List<?>) callbacks) {
      sum += callback instanceof PointRead ? 1 : 0;
    }
    for (Runnable callback : callbacks) {
      if (callback instanceof PointRead read) {
        sum += read.responder.prefetchReply() + read.prefetchState();
      } else if (callback instanceof PendingStateReply reply) {
        sum += reply.responder().prefetchReply() + reply.attempt().prefetchFields();
      }
    }
    for (Runnable callback : callbacks) {
      if (callback instanceof PointRead read) {
        sum += keys.getCache().prefetchValue(read.getFirstState());
      }
    }
    loadedSum += sum;
  }
}
