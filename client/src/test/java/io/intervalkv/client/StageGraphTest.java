package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.testing.ScriptedCluster.Call;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

/**
 * Ends the last stage of a random graph early, after random events. A model that summarizes nothing
 * says which transactions that stage covers.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The scenarios leave stages unobserved on purpose.
class StageGraphTest {
  private static final int SCENARIO_COUNT = Integer.getInteger("stageGraph.scenarioCount", 1000);

  private enum Answer {
    FINISHED,
    REFUSED,
    ROLLBACK,
    PLACEHOLDER,
    DECIDING_ID
  }

  @Test
  void commitsOnlyWhatTheAnswerOfAStageAllows() {
    Set<Answer> answers = EnumSet.noneOf(Answer.class);
    for (int seed = 0; seed < SCENARIO_COUNT; seed++) {
      try {
        answers.add(new Scenario(seed).checkScenario());
      } catch (AssertionError error) {
        throw new AssertionError("seed " + seed + ": " + error.getMessage(), error);
      }
    }
    assertThat(answers).containsExactly(Answer.values());
  }

  /** The model of a scope. Each transaction writes a key of its own. */
  private static final class Coverage {
    final List<Key> keys = new ArrayList<>();
    final List<Coverage> sources = new ArrayList<>();
    boolean isRunning;

    Coverage addSource(Coverage source) {
      sources.add(source);
      return source;
    }

    void collectCoverages(Set<Coverage> coverages) {
      if (coverages.add(this)) {
        sources.forEach(source -> source.collectCoverages(coverages));
      }
    }
  }

  /** Only a later stage can wait for the part of {@code coverage} outside {@code awaited}. */
  private record Stage(CompletableFuture<?> future, Coverage coverage, Coverage awaited) {
    Stage(CompletableFuture<?> future, Coverage coverage) {
      this(future, coverage, coverage);
    }
  }

  private static final class Scenario extends ScriptedSessionFixture {
    private final SplittableRandom random;

    /** Replies, signals of other services, and tasks of an executor, which run in any order. */
    private final List<Runnable> events = new ArrayList<>();

    private final Map<Key, AttemptId> preparedIds = new HashMap<>();
    private final Map<Key, CompletableFuture<?>> results = new HashMap<>();
    private final Coverage cleanups = new Coverage();
    private final Stage lastStage;
    private int remainingEventCount;
    private int keyCount;
    private Answer answer = Answer.FINISHED;
    private Set<Key> allowedKeys = Set.of();

    Scenario(int seed) {
      random = new SplittableRandom(seed);
      cluster.script = call -> events.add(() -> answerCall(call));
      remainingEventCount = random.nextInt(1 << random.nextInt(1, 8));
      lastStage = createChain(new Coverage(), 3);
    }

    Answer checkScenario() {
      for (loop.advanceMillis(2); !events.isEmpty(); ) {
        runEvent();
      }
      assertThat(lastStage.future()).isDone();
      Set<Key> keys = listCoveredKeys();
      if (answer == Answer.FINISHED || answer == Answer.REFUSED) {
        assertThat(preparedIds.keySet()).as("without a timeout").containsAll(keys);
      } else {
        keys.retainAll(preparedIds.keySet());
        assertThat(keys).as("commits with the answer %s", answer).isEqualTo(allowedKeys);
      }
      Set<Coverage> otherCoverages = new LinkedHashSet<>(List.of(cleanups));
      lastStage.coverage().collectCoverages(otherCoverages);
      otherCoverages.removeAll(listCoverages());
      assertThat(otherCoverages.stream().flatMap(coverage -> coverage.keys.stream()))
          .as("cleanups and the calls of handlers")
          .allMatch(preparedIds::containsKey);
      return answer;
    }

    private void runEvent() {
      if (remainingEventCount-- == 0 && !lastStage.future().isDone()) {
        endLastStage();
      } else if (!events.isEmpty()) {
        events.remove(random.nextInt(events.size())).run();
      }
      loop.advanceMillis(2);
    }

    private void answerCall(Call call) {
      if (call.getRequest() instanceof Request.Read) {
        call.sendReply(new Reply.ReadReply(List.of(createRead(1, 9))));
      } else if (call.getRequest() instanceof Request.Prepare) {
        call.sendReply(new Reply.StateReply(createVote(5)));
      }
      recordPrepares();
    }

    private void recordPrepares() {
      for (Call call : cluster.getCalls(Request.Prepare.class)) {
        Request.Prepare prepare = (Request.Prepare) call.getRequest();
        preparedIds.put(prepare.accesses().get(0).key(), prepare.id());
      }
      cluster.calls.clear();
    }

    private void endLastStage() {
      loop.advanceMillis(2);
      recordPrepares();
      Set<Key> preparedKeys = listCoveredKeys();
      preparedKeys.retainAll(preparedIds.keySet());
      if (random.nextInt(4) == 0) {
        boolean isCancelled = lastStage.future().completeExceptionally(new TimeoutException());
        answer = isCancelled ? Answer.ROLLBACK : Answer.REFUSED;
        return;
      }
      Throwable failure = awaitTimeout(lastStage.future());
      if (!(failure instanceof OutcomeUnknownException unknown)) {
        assertThat(failure).isExactlyInstanceOf(TimeoutException.class);
        answer = Answer.ROLLBACK;
        return;
      }
      allowedKeys = preparedKeys;
      answer = unknown.getTransactionId().isPlaceholder() ? Answer.PLACEHOLDER : Answer.DECIDING_ID;
      if (answer == Answer.DECIDING_ID) {
        assertThat(listCoverages()).as("running functions").noneMatch(scope -> scope.isRunning);
        AttemptId id = unknown.getTransactionId().attemptId();
        assertThat(preparedKeys).anyMatch(key -> id.equals(preparedIds.get(key)));
        assertThat(preparedKeys)
            .as("other commits")
            .allMatch(key -> id.equals(preparedIds.get(key)) || results.get(key).isDone());
      }
    }

    private Set<Coverage> listCoverages() {
      Set<Coverage> coverages = new LinkedHashSet<>();
      lastStage.awaited().collectCoverages(coverages);
      return coverages;
    }

    private Set<Key> listCoveredKeys() {
      Set<Key> keys = new LinkedHashSet<>();
      listCoverages().forEach(coverage -> keys.addAll(coverage.keys));
      return keys;
    }

    private Stage createChain(Coverage creator, int depth) {
      Stage stage = random.nextInt(4) == 0 ? startWrite(creator) : startRead();
      for (int count = depth == 0 ? 0 : random.nextInt(4); count > 0; count--) {
        stage = appendStage(stage, creator, depth - 1);
      }
      return stage;
    }

    private Stage startRead() {
      return new Stage(
          database
              .beginSnapshotTransaction(TransactionOptions.DEFAULT, SnapshotFreshness.FIRST_READ)
              .getAsync(KEY_1),
          new Coverage());
    }

    private Stage startWrite(Coverage creator) {
      Key key = Key.of("written" + keyCount++);
      Coverage coverage = new Coverage();
      coverage.keys.add(key);
      creator.keys.add(key);
      CompletableFuture<?> result;
      if (random.nextBoolean()) {
        result =
            database.runTransactionAsync(
                transaction -> {
                  transaction.put(key, VALUE);
                  return createSignal();
                });
      } else {
        Transaction transaction = database.beginTransaction();
        transaction.put(key, VALUE);
        result = transaction.commitAsync();
      }
      results.put(key, result);
      return new Stage(result, coverage);
    }

    private CompletableFuture<Boolean> createSignal() {
      CompletableFuture<Boolean> signal = new CompletableFuture<>();
      events.add(() -> signal.complete(true));
      return signal;
    }

    private Stage appendStage(Stage source, Coverage creator, int depth) {
      Coverage coverage = new Coverage();
      coverage.addSource(source.coverage());
      Coverage function = creator.addSource(coverage.addSource(new Coverage()));
      CompletableFuture<?> future = source.future();
      int operatorIndex = random.nextInt(10);
      CompletableFuture<?> stage =
          switch (operatorIndex) {
            case 0 -> future.handle((value, error) -> startBranches(function, depth));
            case 1 ->
                future
                    .thenApply(value -> startBranches(function, depth))
                    .thenCompose(CompletableFuture::allOf);
            case 2 ->
                future.thenCompose(
                    value -> CompletableFuture.allOf(startBranches(function, depth)));
            case 3 -> future.thenCompose(value -> createChain(function, depth).future());
            case 4 -> future.thenRunAsync(() -> runBlockingFunction(function, depth), events::add);
            case 5 -> future.thenCompose(value -> createSignal());
            case 6 -> future.whenComplete((value, error) -> startWrite(cleanups));
            case 7 -> future.thenRun(() -> startLoop(function, random.nextInt(40)));
            default -> {
              Stage other = createChain(creator, depth);
              coverage.addSource(other.coverage());
              Runnable action = () -> startBranches(function, depth);
              yield random.nextBoolean()
                  ? future.runAfterBoth(other.future(), action)
                  : future.runAfterEither(other.future(), action);
            }
          };
      if (operatorIndex == 7) {
        Coverage awaited = new Coverage();
        awaited.sources.addAll(List.of(source.awaited(), function));
        return new Stage(stage, coverage, awaited);
      }
      boolean isHandler = operatorIndex == 0 || operatorIndex == 6;
      return new Stage(stage, coverage, isHandler ? source.awaited() : coverage);
    }

    private CompletableFuture<?>[] startBranches(Coverage function, int depth) {
      // Many branches make the function compact its scope.
      int branchCount = depth == 0 && random.nextInt(16) == 0 ? 20 : random.nextInt(3);
      CompletableFuture<?>[] branches = new CompletableFuture<?>[branchCount];
      for (int index = 0; index < branchCount; index++) {
        branches[index] = createChain(function, depth).future();
      }
      return branches;
    }

    /** Other events occur while this function runs, as they do while it waits for a call. */
    private void runBlockingFunction(Coverage function, int depth) {
      function.isRunning = true;
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        startBranches(function, depth);
        for (int eventCount = random.nextInt(6); eventCount > 0; eventCount--) {
          runEvent();
        }
      }
      function.isRunning = false;
    }

    private void startLoop(Coverage function, int iterationCount) {
      if (iterationCount == 0) {
        startWrite(function);
      } else {
        Coverage nextFunction = function.addSource(new Coverage());
        startRead().future().thenRun(() -> startLoop(nextFunction, iterationCount - 1));
      }
    }
  }
}
