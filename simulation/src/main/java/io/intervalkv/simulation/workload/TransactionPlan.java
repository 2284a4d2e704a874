package io.intervalkv.simulation.workload;

import static io.intervalkv.simulation.runtime.Draws.drawChance;
import static io.intervalkv.simulation.runtime.Draws.drawSubset;

import io.intervalkv.bench.history.TransactionRecord;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.simulation.runtime.Draws;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
    MIXED
  }

  private sealed interface Step {}

  /** Each element of {@code calls} is one read call. They are pending together. */
  private record ReadStep(List<List<Key>> calls) implements Step {}

  private record WriteStep(List<Key> keys) implements Step {}

  private record DelayStep(Duration delay) implements Step {}

  private static final double SLOW_PROBABILITY = 0.015;

  private final DataSet dataSet;
  private final RandomGenerator random;
  private final double deleteProbability;
  private final List<Step> steps = new ArrayList<>();

  TransactionPlan(
      Pattern pattern, DataSet dataSet, double deleteProbability, RandomGenerator random) {
    this.dataSet = dataSet;
    this.random = random;
    this.deleteProbability = deleteProbability;
    switch (pattern) {
      case READ_ONLY -> addSteps(random.nextInt(1, 4), this::drawReadStep);
      case BLIND_WRITE -> addStep(new WriteStep(drawKeys()));
      case READ_MODIFY_WRITE -> {
        List<Key> keys = drawKeys();
        addSteps(random.nextInt(2), this::drawReadStep);
        addStep(new ReadStep(List.of(keys)));
        addStep(new WriteStep(keys));
      }
      case WRITE_SKEW -> {
        int firstIndex = 2 * random.nextInt(dataSet.getKeys().size() / 2);
        List<Key> pair = dataSet.getKeys().subList(firstIndex, firstIndex + 2);
        addStep(new ReadStep(List.of(pair)));
        addStep(new WriteStep(drawSubset(random, pair, 1)));
      }
      case MIXED ->
          addSteps(
              random.nextInt(2, 5),
              () -> random.nextInt(3) > 0 ? drawReadStep() : new WriteStep(drawKeys()));
    }
  }

  CompletableFuture<Void> runSteps(RecordedAttempt attempt, EventLoop loop) {
    CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
    for (Step step : steps) {
      result = result.thenCompose(_ -> runStep(step, attempt, loop));
    }
    return result;
  }

  private CompletableFuture<Void> runStep(Step step, RecordedAttempt attempt, EventLoop loop) {
    return switch (step) {
      case ReadStep read ->
          CompletableFuture.allOf(
              read.calls.stream().map(attempt::readKeys).toArray(CompletableFuture<?>[]::new));
      case WriteStep write -> {
        write.keys.forEach(
            key ->
                attempt.writeKey(
                    key,
                    drawChance(random, deleteProbability)
                        ? TransactionRecord.ABSENT
                        : dataSet.createValueId(random)));
        yield CompletableFuture.completedFuture(null);
      }
      case DelayStep delay -> {
        CompletableFuture<Void> expiry = new CompletableFuture<>();
        loop.schedule(delay.delay.toNanos(), () -> expiry.complete(null));
        yield expiry;
      }
    };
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
      steps.add(new DelayStep(Draws.drawDuration(random, 20, 2500)));
    } else if (drawChance(random, 0.2)) {
      steps.add(new DelayStep(Draws.drawDuration(random, 1, 20)));
    }
  }

  private Step drawReadStep() {
    return new ReadStep(
        drawChance(random, 0.15) ? List.of(drawKeys(), drawKeys()) : List.of(drawKeys()));
  }

  private List<Key> drawKeys() {
    return drawSubset(random, dataSet.getKeys(), (int) Draws.drawLogUniform(random, 1, 4));
  }
}
