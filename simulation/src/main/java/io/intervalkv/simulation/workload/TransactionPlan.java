package io.intervalkv.simulation.workload;

import static io.intervalkv.simulation.runtime.Draws.drawChance;
import static io.intervalkv.simulation.runtime.Draws.drawElement;
import static io.intervalkv.simulation.runtime.Draws.drawSubset;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.intervalkv.client.ScanQuery;
import io.intervalkv.history.TransactionRecord;
import io.intervalkv.history.TransactionRecord.Add;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.simulation.runtime.Draws;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The steps of one transaction body. A retry repeats them with new values. */
final class TransactionPlan {
  /** The shapes of transactions. */
  enum Pattern {
    READ_ONLY,
    BLIND_WRITE,
    READ_MODIFY_WRITE,
    /** Reads both keys of a fixed pair, and writes one of them. */
    WRITE_SKEW,
    /** Reads and writes in any order, so it also reads its own writes and repeats reads. */
    MIXED,
    /** Claims keys one after the other in a random order, which deadlocks with other such plans. */
    UPDATE_WITH_INTENTS,
    /** Adds to counters, sometimes between other steps. */
    ADD,
    /** Sets a counter, or reads it and writes another key. */
    COUNTER_ACCESS,
    /** Scans a range, then inserts or deletes in that partition or in another one. */
    SCAN_AND_WRITE,
    /** Reads and scans in a snapshot transaction. */
    SNAPSHOT
  }

  private interface Step {
    CompletableFuture<?> runOn(RecordedAttempt attempt, EventLoop loop);
  }

  private static final double SLOW_PROBABILITY = 0.015;

  private final DataSet dataSet;
  private final RandomGenerator random;
  private final double deleteProbability;
  private final Pattern pattern;
  private final List<Step> steps = new ArrayList<>();

  TransactionPlan(
      Pattern pattern, DataSet dataSet, double deleteProbability, RandomGenerator random) {
    this.dataSet = dataSet;
    this.pattern = pattern;
    this.random = random;
    this.deleteProbability = deleteProbability;
    switch (pattern) {
      case READ_ONLY, SNAPSHOT -> addSteps(random.nextInt(1, 4), this::drawReadStep);
      case BLIND_WRITE -> addStep(createWriteStep(drawKeys()));
      case READ_MODIFY_WRITE -> {
        List<Key> keys = drawKeys();
        addSteps(random.nextInt(2), this::drawReadStep);
        addStep(createReadStep(List.of(keys)));
        addStep(createWriteStep(keys));
      }
      case WRITE_SKEW -> {
        int firstIndex = 2 * random.nextInt(dataSet.getKeys().size() / 2);
        List<Key> pair = dataSet.getKeys().subList(firstIndex, firstIndex + 2);
        addStep(createReadStep(List.of(pair)));
        addStep(createWriteStep(drawSubset(random, pair, 1)));
      }
      case MIXED -> addSteps(random.nextInt(2, 6), this::drawAnyStep);
      case UPDATE_WITH_INTENTS -> {
        addSteps(random.nextInt(2), this::drawReadStep);
        List<Key> keys = drawKeys();
        for (List<Key> call :
            random.nextBoolean() ? List.of(keys) : keys.stream().map(List::of).toList()) {
          List<Key> plainKeys = drawChance(random, 0.3) ? drawKeys() : List.of();
          addStep((attempt, _) -> attempt.readKeys(call, plainKeys));
        }
        addStep(createWriteStep(drawSubset(random, keys, random.nextInt(1, 5))));
      }
      case ADD -> {
        addSteps(random.nextInt(2), this::drawAnyStep);
        addSteps(random.nextInt(1, 3), this::drawAddStep);
        addSteps(random.nextInt(2), this::drawAnyStep);
      }
      case COUNTER_ACCESS -> {
        Key key = drawElement(random, dataSet.getCounterKeys());
        if (random.nextBoolean()) {
          addStep(
              createLocalStep(
                  attempt ->
                      attempt.writeKey(
                          key, dataSet.drawCounterValue(random), /* isCounter= */ true)));
        } else {
          addStep(createReadStep(List.of(List.of(key))));
          addStep(createWriteStep(drawKeys()));
        }
      }
      case SCAN_AND_WRITE -> {
        Key key = drawElement(random, dataSet.getKeys());
        addStep(drawScanStep(key));
        addStep(createWriteStep(random.nextBoolean() ? List.of(key) : drawKeys()));
      }
    }
  }

  boolean isSnapshot() {
    return pattern == Pattern.SNAPSHOT;
  }

  CompletableFuture<?> runSteps(RecordedAttempt attempt, EventLoop loop) {
    CompletableFuture<?> result = CompletableFuture.completedFuture(null);
    for (Step step : steps) {
      result = result.thenCompose(_ -> step.runOn(attempt, loop));
    }
    return result;
  }

  /** Each element of {@code calls} is one read call. They are pending together. */
  private static Step createReadStep(List<List<Key>> calls) {
    return (attempt, _) ->
        CompletableFuture.allOf(
            calls.stream()
                .map(keys -> attempt.readKeys(List.of(), keys))
                .toArray(CompletableFuture<?>[]::new));
  }

  private Step createWriteStep(List<Key> keys) {
    return createLocalStep(attempt -> keys.forEach(key -> writeKey(attempt, key)));
  }

  private void writeKey(RecordedAttempt attempt, Key key) {
    if (dataSet.getCounterKeys().contains(key) && drawChance(random, 0.8)) {
      attempt.writeKey(key, dataSet.drawCounterValue(random), /* isCounter= */ true);
    } else {
      attempt.writeKey(
          key,
          drawChance(random, deleteProbability)
              ? TransactionRecord.ABSENT
              : dataSet.createValueId(random),
          /* isCounter= */ false);
    }
  }

  private static Step createLocalStep(Consumer<RecordedAttempt> action) {
    return (attempt, _) -> {
      action.accept(attempt);
      return CompletableFuture.completedFuture(null);
    };
  }

  private static Step createDelayStep(Duration delay) {
    return (_, loop) -> startDelay(loop, delay);
  }

  static CompletableFuture<Void> startDelay(EventLoop loop, Duration delay) {
    CompletableFuture<Void> expiry = new CompletableFuture<>();
    loop.schedule(delay.toNanos(), () -> expiry.complete(null));
    return expiry;
  }

  private Step drawAnyStep() {
    return switch (random.nextInt(8)) {
      case 0 -> drawAddStep();
      case 1, 2, 3 -> createWriteStep(drawKeys());
      default -> drawReadStep();
    };
  }

  private Step drawAddStep() {
    Key key = drawElement(random, dataSet.getCounterKeys());
    Add add = dataSet.drawAdd(key, random);
    return createLocalStep(attempt -> attempt.addToCounter(key, add));
  }

  private Step drawScanStep(Key key) {
    List<String> bounds = drawSubset(random, DataSet.SORT_KEYS, 2).stream().sorted().toList();
    ScanRange range =
        new ScanRange(
            key.withSort(new byte[0]),
            random.nextInt(3) > 0 ? new byte[0] : bounds.getFirst().getBytes(UTF_8),
            random.nextInt(3) > 0 ? null : bounds.getLast().getBytes(UTF_8));
    int limit = random.nextBoolean() ? random.nextInt(1, 4) : 100;
    ScanQuery query = new ScanQuery(range, limit, random.nextBoolean());
    int pageCount = random.nextInt(1, 4);
    return (attempt, _) -> attempt.scanRange(query, pageCount);
  }

  private void addSteps(int stepCount, Supplier<Step> stepSource) {
    for (int index = 0; index < stepCount; index++) {
      addStep(stepSource.get());
    }
  }

  /** A long delay lets garbage collection and the prepare horizon overtake the transaction. */
  private void addStep(Step step) {
    steps.add(step);
    if (drawChance(random, SLOW_PROBABILITY)) {
      steps.add(createDelayStep(Draws.drawDuration(random, 20, 2500)));
    } else if (drawChance(random, 0.2)) {
      steps.add(createDelayStep(Draws.drawDuration(random, 1, 20)));
    }
  }

  private Step drawReadStep() {
    if (drawChance(random, 0.25)) {
      return drawScanStep(drawElement(random, dataSet.getKeys()));
    }
    return createReadStep(
        drawChance(random, 0.15) ? List.of(drawKeys(), drawKeys()) : List.of(drawKeys()));
  }

  private List<Key> drawKeys() {
    return drawSubset(random, dataSet.getKeys(), (int) Draws.drawLogUniform(random, 1, 4));
  }
}
