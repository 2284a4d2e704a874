package io.intervalkv.verification.load;

import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.KeyNames;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Settles all outcomes and reads all keys, in a new session that has observed nothing. */
final class FinalPhase {
  private static final int THREAD_COUNT = 32;
  private static final int GROUPS_PER_READ = 50;
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final Load load;
  private final Recorder recorder;
  private final long deadlineNanos;
  private final Consumer<String> progress;

  FinalPhase(Load load, Recorder recorder, Duration timeout, Consumer<String> progress) {
    this.load = load;
    this.recorder = recorder;
    this.deadlineNanos = recorder.getNanos() + timeout.toNanos();
    this.progress = progress;
  }

  /** What is unfinished at the deadline is missing from the record, which the checker reports. */
  void run() {
    progress.accept("final phase: connecting");
    while (recorder.getNanos() < deadlineNanos) {
      try (Session session = load.connectSession(_ -> {})) {
        List<OutcomeResolver.Target> targets = load.getResolver().listTargets();
        progress.accept("final phase: querying " + targets.size() + " outcomes");
        retryAll(targets, target -> load.getResolver().queryOutcome(session, target));
        List<String> keys = recorder.listWrittenKeys();
        progress.accept("final phase: reading " + keys.size() + " keys");
        retryAll(splitKeys(keys), batch -> tryRead(session, batch));
        return;
      } catch (DatabaseUnavailableException connectFailure) {
        Threads.sleep(RETRY_DELAY);
      }
    }
  }

  /** Keeps small groups in one transaction, so that their invariants are checked. */
  private static List<List<String>> splitKeys(List<String> keys) {
    return keys.stream().collect(Collectors.groupingBy(KeyNames::getGroup)).values().stream()
        .flatMap(group -> group.stream().gather(Gatherers.windowFixed(KeyNames.GROUP_SIZE)))
        .gather(Gatherers.windowFixed(GROUPS_PER_READ))
        .map(groups -> groups.stream().flatMap(List::stream).toList())
        .toList();
  }

  private static boolean tryRead(Session session, List<String> keys) {
    Request<RecordedTransaction> request =
        new Request<>(
            Attempt.FINAL_READ, Session.DEFAULT_TIMEOUT, transaction -> transaction.readAll(keys));
    return session.runOnce(request).status() == Attempt.Status.NO_WRITES;
  }

  private <T> void retryAll(List<T> items, Predicate<T> operation) {
    Queue<T> pendingItems = new ConcurrentLinkedQueue<>(items);
    Runnable worker =
        () -> {
          for (T item = pendingItems.poll();
              item != null && recorder.getNanos() < deadlineNanos;
              item = pendingItems.poll()) {
            if (!operation.test(item)) {
              pendingItems.add(item);
              Threads.sleep(RETRY_DELAY);
            }
          }
        };
    Threads.joinAll(
        Stream.generate(() -> Threads.startThread(recorder, worker)).limit(THREAD_COUNT).toList(),
        Duration.ofNanos(deadlineNanos - recorder.getNanos()).plusSeconds(10));
  }
}
