package io.intervalkv.verification.load;

import io.intervalkv.verification.history.Attempt.Read;
import io.intervalkv.verification.history.KeyNames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The transaction bodies. Each uses few keys, so that transactions conflict. */
final class Workloads {
  private static final int GROUP_COUNT = 6;
  private static final int CHAIN_WINDOW_KEY_COUNT = 40;
  private static final long CHAIN_ROTATION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int REGISTER_COUNT = 16;
  private static final int LARGE_KEY_COUNT = 3;
  private static final List<String> RANGE_SORT_KEYS =
      List.of("a", "aa", "ab", "b", "ba", "bb", "c");
  private static final List<String> RANGE_BOUNDS =
      List.of("", "a", "aa", "ab", "ac", "b", "ba", "bb", "c", "d");

  /** A transaction body. It must take all its choices from {@code random}. */
  interface Body<T> {
    void run(T view, SplittableRandom random, long timeNanos);
  }

  /** A body, and its relative frequency. */
  record Workload<T>(String name, int weight, Body<T> body) {}

  private static final List<Workload<RecordedTransaction>> WEIGHTED_WORKLOADS =
      Stream.<Workload<RecordedTransaction>>of(
              new Workload<>("chain-update", 5, Workloads::updateChains),
              new Workload<>(
                  "chain-read",
                  3,
                  (transaction, random, timeNanos) ->
                      readKeys(transaction, random, pickChainKeys(random, timeNanos))),
              new Workload<>(
                  "transfer", 3, (transaction, random, _) -> transferAmount(transaction, random)),
              new Workload<>(
                  "audit",
                  2,
                  (transaction, random, _) -> readKeys(transaction, random, pickAccounts(random))),
              new Workload<>(
                  "booking",
                  3,
                  (transaction, random, _) ->
                      bookOrRelease(transaction, random, pickSlots(random, '/'))),
              new Workload<>(
                  "scan-booking",
                  3,
                  (transaction, random, _) ->
                      bookOrRelease(
                          transaction, random, pickSlots(random, KeyNames.SORT_SEPARATOR))),
              new Workload<>("counter", 4, Workloads::addToCounters),
              new Workload<>(
                  "register", 3, (transaction, random, _) -> accessRegisters(transaction, random)),
              new Workload<>(
                  "range", 2, (transaction, random, _) -> accessRanges(transaction, random)),
              new Workload<>("insert", 1, (transaction, _, _) -> insertUniqueKeys(transaction)))
          .flatMap(workload -> Collections.nCopies(workload.weight(), workload).stream())
          .toList();

  static final Workload<RecordedView> SNAPSHOT =
      new Workload<>("snapshot", 1, Workloads::readSnapshot);
  static final Workload<RecordedTransaction> IDEMPOTENT =
      new Workload<>("idempotent", 1, Workloads::updateChains);

  /** Only for the Java client, because an exceeded limit ends a gateway's stream. */
  static final Workload<RecordedTransaction> SIZE_LIMITS =
      new Workload<>(
          "size-limits", 1, (transaction, random, _) -> updateLargeKey(transaction, random));

  private Workloads() {}

  /** Returns every key of the namespace with invariants. */
  static List<String> listInvariantKeys() {
    return IntStream.range(0, GROUP_COUNT)
        .boxed()
        .flatMap(
            index ->
                Stream.of(
                    KeyNames.ACCOUNT_PREFIX + index + "/",
                    KeyNames.COUNTER_PREFIX + index + "/",
                    KeyNames.SLOT_PREFIX + index + "/",
                    KeyNames.SLOT_PREFIX + index + KeyNames.SORT_SEPARATOR))
        .flatMap(group -> KeyNames.listKeys(group).stream())
        .toList();
  }

  static Workload<RecordedTransaction> pickWorkload(SplittableRandom random) {
    return pickElement(random, WEIGHTED_WORKLOADS);
  }

  static <T> T pickElement(SplittableRandom random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Picks from a sliding window, so that keys are created, contended, and then left unchanged. */
  static List<String> pickChainKeys(SplittableRandom random, long timeNanos) {
    long firstIndex = timeNanos / CHAIN_ROTATION_NANOS;
    return random
        .longs(firstIndex, firstIndex + CHAIN_WINDOW_KEY_COUNT)
        .distinct()
        .limit(random.nextInt(1, 7))
        .mapToObj(index -> "chain/" + index)
        .toList();
  }

  private static List<String> pickAccounts(SplittableRandom random) {
    return shuffleKeys(random, KeyNames.ACCOUNT_PREFIX + random.nextInt(GROUP_COUNT) + "/");
  }

  private static List<String> pickCounters(SplittableRandom random) {
    return shuffleKeys(random, KeyNames.COUNTER_PREFIX + random.nextInt(GROUP_COUNT) + "/");
  }

  /** The slots of a group are in one partition if {@code separator} starts a sort key. */
  private static List<String> pickSlots(SplittableRandom random, char separator) {
    return shuffleKeys(random, KeyNames.SLOT_PREFIX + random.nextInt(GROUP_COUNT) + separator);
  }

  /** Scans the slots if they are in one partition, in pages of random size and direction. */
  private static List<Read> readSlots(
      RecordedView view, SplittableRandom random, List<String> slots) {
    return slots.getFirst().indexOf(KeyNames.SORT_SEPARATOR) < 0
        ? readKeys(view, random, slots)
        : view.scanPartition(
            slots, new ScanOptions("", null, "", random.nextInt(1, 5), random.nextBoolean()));
  }

  private static void readSnapshot(RecordedView view, SplittableRandom random, long timeNanos) {
    for (int remainingCount = random.nextInt(1, 4); remainingCount > 0; remainingCount--) {
      switch (random.nextInt(5)) {
        case 0 -> readKeys(view, random, pickChainKeys(random, timeNanos));
        case 1 -> readKeys(view, random, pickAccounts(random));
        case 2 -> readKeys(view, random, pickCounters(random));
        case 3 -> scanRange(view, random, pickRangeKeys(random));
        default -> readSlots(view, random, pickSlots(random, KeyNames.SORT_SEPARATOR));
      }
      if (random.nextInt(100) == 0) {
        Threads.sleep(Duration.ofMillis(random.nextInt(3000)));
      }
    }
  }

  /** Moves an amount between two counters, mostly without reading them. Many moves hit a bound. */
  private static void addToCounters(
      RecordedTransaction transaction, SplittableRandom random, long timeNanos) {
    List<String> counters = pickCounters(random);
    int variant = random.nextInt(10);
    if (variant < 3 && !readKeys(transaction, random, counters).getFirst().isPresent()) {
      counters.forEach(counter -> transaction.putCounter(counter, 0));
    } else if (variant > 1) {
      if (variant == 3) {
        updateChains(transaction, random, timeNanos);
      }
      long delta = random.nextLong(1, 4);
      transaction.add(counters.get(0), -delta);
      // Only the sum of an attempt's adds to one key has to keep the bounds.
      long offset = variant == 4 ? 3 * KeyNames.COUNTER_BOUND : 0;
      transaction.add(counters.get(1), delta + offset);
      if (offset != 0) {
        transaction.add(counters.get(1), -offset);
      }
      if (random.nextInt(6) == 0) {
        transaction.readAll(counters.subList(0, random.nextInt(1, 4)));
      }
    }
  }

  private static List<String> shuffleKeys(SplittableRandom random, String group) {
    List<String> keys = new ArrayList<>(KeyNames.listKeys(group));
    Collections.shuffle(keys, random);
    return keys;
  }

  /** Reads in one call or in several, which lets other transactions commit in between. */
  private static List<Read> readKeys(
      RecordedView transaction, SplittableRandom random, List<String> keys) {
    List<Read> reads = new ArrayList<>();
    while (reads.size() < keys.size()) {
      int endIndex = random.nextBoolean() ? keys.size() : reads.size() + 1;
      reads.addAll(transaction.readAll(keys.subList(reads.size(), endIndex)));
      if (random.nextInt(20) == 0) {
        Threads.sleep(Duration.ofMillis(random.nextInt(30)));
      }
    }
    return reads;
  }

  /** Overwrites only some of the keys that it reads, which invites write skew. */
  private static void updateChains(
      RecordedTransaction transaction, SplittableRandom random, long timeNanos) {
    transaction.setReadsForUpdate(random.nextInt(3) == 0);
    List<String> keys = pickChainKeys(random, timeNanos);
    List<Read> reads = readKeys(transaction, random, keys);
    for (Read read : reads.subList(0, 1 + random.nextInt(reads.size()))) {
      transaction.put(read.key(), read.amount() + 1);
    }
    if (random.nextInt(5) == 0) {
      transaction.readAll(keys);
    }
  }

  private static void transferAmount(RecordedTransaction transaction, SplittableRandom random) {
    transaction.setReadsForUpdate(random.nextInt(3) == 0);
    List<String> accounts = pickAccounts(random);
    List<Read> reads =
        readKeys(transaction, random, random.nextBoolean() ? accounts : accounts.subList(0, 2));
    long amount = random.nextLong(1, 1000);
    transaction.put(reads.get(0).key(), reads.get(0).amount() - amount);
    transaction.put(reads.get(1).key(), reads.get(1).amount() + amount);
  }

  /**
   * Two bookings of one group write different keys, so only their reads of absent keys conflict.
   */
  private static void bookOrRelease(
      RecordedTransaction transaction, SplittableRandom random, List<String> keys) {
    List<Read> slots = readSlots(transaction, random, keys);
    List<Read> booked = slots.stream().filter(Read::isPresent).toList();
    if (booked.size() < KeyNames.BOOKING_CAPACITY) {
      transaction.put(
          slots.stream().filter(slot -> !slot.isPresent()).findFirst().orElseThrow().key(), 1);
    } else if (random.nextBoolean()) {
      transaction.delete(booked.getFirst().key());
    }
    if (random.nextInt(5) == 0) {
      readSlots(transaction, random, keys);
    }
  }

  /** Mixes reads with blind puts and blind deletes, in any order. */
  private static void accessRegisters(RecordedTransaction transaction, SplittableRandom random) {
    for (int remainingCount = random.nextInt(1, 5); remainingCount > 0; remainingCount--) {
      String key = "register/" + random.nextInt(REGISTER_COUNT);
      switch (random.nextInt(5)) {
        case 0 -> transaction.delete(key);
        case 1, 2 -> transaction.put(key, random.nextInt(1000));
        default -> transaction.read(key);
      }
    }
  }

  /** Mixes bounded scans of one partition with blind puts and blind deletes, in any order. */
  private static void accessRanges(RecordedTransaction transaction, SplittableRandom random) {
    List<String> keys = pickRangeKeys(random);
    for (int remainingCount = random.nextInt(1, 5); remainingCount > 0; remainingCount--) {
      switch (random.nextInt(5)) {
        case 0 -> transaction.delete(pickElement(random, keys));
        case 1, 2 -> transaction.put(pickElement(random, keys), random.nextInt(1000));
        default -> scanRange(transaction, random, keys);
      }
    }
  }

  private static List<String> pickRangeKeys(SplittableRandom random) {
    String group = "range/" + random.nextInt(GROUP_COUNT) + KeyNames.SORT_SEPARATOR;
    return RANGE_SORT_KEYS.stream().map(group::concat).toList();
  }

  private static void scanRange(RecordedView view, SplittableRandom random, List<String> keys) {
    int startIndex = random.nextBoolean() ? 0 : random.nextInt(RANGE_BOUNDS.size());
    int endIndex = random.nextInt(startIndex, RANGE_BOUNDS.size());
    view.scanPartition(
        keys,
        new ScanOptions(
            RANGE_BOUNDS.get(startIndex),
            random.nextBoolean() ? null : RANGE_BOUNDS.get(endIndex),
            random.nextInt(3) == 0 ? pickElement(random, RANGE_BOUNDS) : "",
            random.nextInt(1, 6),
            random.nextBoolean()));
  }

  /**
   * Updates a key of the maximum size with a large value, and then exceeds each limit by 1 byte.
   */
  private static void updateLargeKey(RecordedTransaction transaction, SplittableRandom random) {
    String group = KeyNames.LARGE_PREFIX + random.nextInt(LARGE_KEY_COUNT);
    int sortBytes =
        KeySpace.MAX_KEY_BYTES - transaction.keySpace.namespace().length() - group.length();
    String key = group + KeyNames.SORT_SEPARATOR + "k".repeat(sortBytes);
    transaction.incrementAll(List.of(key));
    transaction.incrementAll(List.of("large-update-count"));
    transaction.putOversized(key, KeySpace.MAX_VALUE_BYTES + 1);
    transaction.putOversized(key + "k", 1);
    transaction.read(key);
  }

  /** Nothing reads these keys before the final phase, so no reader helps to finish the commit. */
  private static void insertUniqueKeys(RecordedTransaction transaction) {
    transaction.put("unique/" + transaction.getId() + "/0", 0);
    transaction.put("unique/" + transaction.getId() + "/1", 1);
  }
}
