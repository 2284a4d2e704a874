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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Ends the last stage of a random graph early, after random events. Only the future of a call may
 * report a rollback, which then affects exactly the transaction of that call.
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

  /**
   * @param writtenKey not null if {@code future} is that of a call that writes
   */
  private record Stage(CompletableFuture<?> future, boolean isDerived, @Nullable Key writtenKey) {}

  private static final class Scenario extends ScriptedSessionFixture {
    private final SplittableRandom random;

    /** Replies, signals of other services, and tasks of an executor, which run in any order. */
    private final List<Runnable> events = new ArrayList<>();

    /** Each transaction writes a key of its own. */
    private final Set<Key> writtenKeys = new HashSet<>();

    private final Map<Key, AttemptId> preparedIds = new HashMap<>();
    private final Stage lastStage;
    private int remainingEventCount;
    private Answer answer = Answer.FINISHED;

    Scenario(int seed) {
      random = new SplittableRandom(seed);
      cluster.script = call -> events.add(() -> answerCall(call));
      remainingEventCount = random.nextInt(1 << random.nextInt(1, 7));
      lastStage = createChain(3);
    }

    Answer checkScenario() {
      for (loop.advanceMillis(2); !events.isEmpty(); loop.advanceMillis(2)) {
        if (remainingEventCount-- == 0 && !lastStage.future().isDone()) {
          endLastStage();
        } else {
          events.remove(random.nextInt(events.size())).run();
        }
      }
      assertThat(lastStage.future()).isDone();
      if (lastStage.isDerived()) {
        assertThat(answer).isIn(Answer.FINISHED, Answer.REFUSED, Answer.PLACEHOLDER);
      } else if (answer == Answer.ROLLBACK) {
        writtenKeys.remove(lastStage.writtenKey());
      }
      assertThat(preparedIds.keySet())
          .as("commits with the answer %s", answer)
          .isEqualTo(writtenKeys);
      return answer;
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
      recordPrepares();
      if (random.nextInt(4) == 0) {
        boolean isCancelled = lastStage.future().completeExceptionally(new TimeoutException());
        answer = isCancelled ? Answer.ROLLBACK : Answer.REFUSED;
        return;
      }
      Throwable failure = awaitTimeout(lastStage.future());
      if (!(failure instanceof OutcomeUnknownException unknown)) {
        assertThat(failure).isExactlyInstanceOf(TimeoutException.class);
        answer = Answer.ROLLBACK;
      } else if (unknown.getTransactionId().isPlaceholder()) {
        assertThat(lastStage.isDerived()).isTrue();
        answer = Answer.PLACEHOLDER;
      } else {
        assertThat(unknown.getTransactionId().attemptId())
            .isEqualTo(preparedIds.get(lastStage.writtenKey()));
        answer = Answer.DECIDING_ID;
      }
    }

    private Stage createChain(int depth) {
      Stage stage = random.nextBoolean() ? startWrite() : startRead();
      for (int count = depth == 0 ? 0 : random.nextInt(4); count > 0; count--) {
        stage = new Stage(deriveStage(stage.future(), depth - 1), true, null);
      }
      return stage;
    }

    private Stage startRead() {
      SnapshotTransaction snapshot =
          database.beginSnapshotTransaction(
              TransactionOptions.DEFAULT, SnapshotFreshness.FIRST_READ);
      return new Stage(snapshot.getAsync(KEY_1), false, null);
    }

    private Stage startWrite() {
      Key key = Key.of("written" + writtenKeys.size());
      writtenKeys.add(key);
      if (random.nextBoolean()) {
        Transaction transaction = database.beginTransaction();
        transaction.put(key, VALUE);
        return new Stage(transaction.commitAsync(), false, key);
      }
      CompletableFuture<?> result =
          database.runTransactionAsync(
              transaction -> {
                transaction.put(key, VALUE);
                return createSignal();
              });
      return new Stage(result, false, key);
    }

    private CompletableFuture<Boolean> createSignal() {
      CompletableFuture<Boolean> signal = new CompletableFuture<>();
      events.add(() -> signal.complete(true));
      return signal;
    }

    private CompletableFuture<?> deriveStage(CompletableFuture<?> source, int depth) {
      Runnable action = () -> startBranches(depth);
      return switch (random.nextInt(12)) {
        case 0 -> source.handle((value, error) -> startBranches(depth));
        case 1 -> source.thenCompose(value -> CompletableFuture.allOf(startBranches(depth)));
        case 2 -> source.thenCompose(value -> createChain(depth).future());
        case 3 -> source.thenRunAsync(action, events::add);
        case 4 -> source.thenCompose(value -> createSignal());
        case 5 -> source.whenComplete((value, error) -> startWrite());
        case 6 -> source.minimalCompletionStage().thenRun(action).toCompletableFuture();
        case 7 -> source.copy();
        case 8 -> source.runAfterBoth(createOtherFuture(depth), action);
        case 9 -> source.runAfterEitherAsync(createOtherFuture(depth), action, events::add);
        default -> source.runAfterEither(createOtherFuture(depth), action);
      };
    }

    private CompletableFuture<?> createOtherFuture(int depth) {
      return switch (random.nextInt(3)) {
        case 0 -> CompletableFuture.completedFuture(true);
        case 1 -> createSignal();
        default -> createChain(depth).future();
      };
    }

    private CompletableFuture<?>[] startBranches(int depth) {
      CompletableFuture<?>[] branches = new CompletableFuture<?>[random.nextInt(3)];
      for (int index = 0; index < branches.length; index++) {
        branches[index] = createChain(depth).future();
      }
      return branches;
    }
  }
}
