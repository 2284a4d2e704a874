package io.intervalkv.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.raft.PromiseModel.Bounds;
import io.intervalkv.raft.PromiseModel.Result;
import io.intervalkv.raft.PromiseModel.Rule;
import java.util.EnumSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Select other bounds with {@code -Dmodel.voterCount} and the like. */
class PromiseModelTest {
  private static final Bounds BOUNDS =
      new Bounds(
          Integer.getInteger("model.voterCount", 3),
          Integer.getInteger("model.commitCount", 2),
          Integer.getInteger("model.startCount", 2),
          Integer.getInteger("model.promiseCount", 1));

  @Test
  void losesNoCommitInAnyState() {
    Result result = new PromiseModel(BOUNDS, EnumSet.allOf(Rule.class)).exploreStates();
    System.out.println(BOUNDS + " " + result);
    assertThat(result.lossTrace()).isEmpty();
    assertThat(result.fencedCommitCount()).isPositive();
  }

  @ParameterizedTest
  @EnumSource
  void losesACommitWithoutTheRule(Rule rule) {
    // The smaller bound suffices for most rules, and is much faster.
    Bounds bounds =
        switch (rule) {
          case UNANIMITY_NEEDS_WITNESS,
              WITNESS_FORGETS_AT_RESTART,
              FENCE_COVERS_ONE_INCARNATION,
              CONFIRMED_PROCESS_INHERITS_PROMISE ->
              new Bounds(3, 2, 2, 1);
          default -> new Bounds(3, 1, 1, 1);
        };
    assertThat(
            new PromiseModel(bounds, EnumSet.complementOf(EnumSet.of(rule)))
                .exploreStates()
                .lossTrace())
        .isPresent();
  }
}
