package io.intervalkv.client.internal;

import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.TransactionId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The gates of the transactions that a future waits for. The future may complete early only if all
 * of them are cancelled, including those that a function of {@code thenCompose} starts later.
 */
final class StageScope {
  static final StageScope EMPTY = new StageScope(null, List.of());

  /** A function of {@code thenCompose} that is running, within that of {@code outer}. */
  private record Composition(StageScope scope, @Nullable Composition outer) {}

  private static final ThreadLocal<@Nullable Composition> COMPOSITION = new ThreadLocal<>();

  /** Null unless this is the scope of one call. */
  private final @Nullable CommitGate gate;

  /** In the order of their start. The list is replaced, not modified. */
  private List<StageScope> sources;

  /** Whether the transactions that a function of {@code thenCompose} starts must not commit. */
  private boolean isAbandoned;

  private StageScope(@Nullable CommitGate gate, List<StageScope> sources) {
    this.gate = gate;
    this.sources = sources;
  }

  static StageScope createForCall(@Nullable CommitGate gate) {
    return gate == null ? EMPTY : new StageScope(gate, List.of());
  }

  static StageScope combineScopes(StageScope... sources) {
    return new StageScope(null, List.of(sources));
  }

  /** Must precede a call that can commit, which a function of {@code thenCompose} may be making. */
  static void registerGate(CommitGate gate) {
    for (Composition composition = COMPOSITION.get();
        composition != null;
        composition = composition.outer()) {
      composition.scope().addSource(createForCall(gate));
    }
  }

  /** Runs a function of {@code thenCompose}, and adds the transactions of its stage. */
  <T extends @Nullable Object, U extends @Nullable Object> CompletionStage<U> composeStage(
      Function<? super T, ? extends CompletionStage<U>> function, T argument) {
    List<StageScope> earlierSources = summarizeSources();
    replaceSources(earlierSources);
    Composition outer = COMPOSITION.get();
    COMPOSITION.set(new Composition(this, outer));
    CompletionStage<U> stage;
    try {
      stage = function.apply(argument);
    } finally {
      COMPOSITION.set(outer);
    }
    // Any other stage may wait for the calls that the function has made, or for unknown ones.
    if (stage instanceof ScopedFuture<U> future) {
      List<StageScope> newSources = new ArrayList<>(earlierSources);
      newSources.removeIf(source -> hasEndedWithoutCommit(Objects.requireNonNull(source.gate)));
      newSources.add(future.getScope());
      if (replaceSources(newSources)) {
        future.getScope().abandonCalls();
      }
    }
    return stage;
  }

  /**
   * Keeps only the last gate of each state, so that a long chain of stages needs no more memory.
   */
  private List<StageScope> summarizeSources() {
    List<CommitGate> gates = collectGates(/* shouldAbandon= */ false);
    List<StageScope> summary = new ArrayList<>();
    Set<List<Boolean>> states = new HashSet<>();
    for (int index = gates.size() - 1; index >= 0; index--) {
      CommitGate source = gates.get(index);
      if (states.add(List.of(source.isEnded(), source.getCommittingId() == null))) {
        summary.add(0, createForCall(source));
      }
    }
    return summary;
  }

  private static boolean hasEndedWithoutCommit(CommitGate gate) {
    return gate.isEnded() && gate.getCommittingId() == null;
  }

  /** Returns whether the scope is abandoned. */
  private synchronized boolean replaceSources(List<StageScope> newSources) {
    sources = newSources;
    return isAbandoned;
  }

  private void addSource(StageScope source) {
    boolean isLate;
    synchronized (this) {
      isLate = isAbandoned;
      // Nested, so that each of many calls costs a constant time.
      sources = List.of(new StageScope(null, sources), source);
    }
    if (isLate) {
      source.abandonCalls();
    }
  }

  private void abandonCalls() {
    collectGates(/* shouldAbandon= */ true).forEach(CommitGate::refuseAttempts);
    runCancellationHandlers();
  }

  /** Returns true only if no transaction of this scope has committed, and none ever will. */
  boolean tryCancel() {
    return collectGates(/* shouldAbandon= */ false).stream().allMatch(CommitGate::isCancellable)
        && collectGates(/* shouldAbandon= */ true).stream().allMatch(CommitGate::tryCancel);
  }

  void runCancellationHandlers() {
    collectGates(/* shouldAbandon= */ false).forEach(CommitGate::runCancellationHandler);
  }

  /** Refuses all later attempts, and returns the failure of a future whose timeout has expired. */
  Exception abandonAfterTimeout(long clusterId) {
    List<TransactionId> ids = new ArrayList<>();
    TransactionId lastId = null;
    int undecidedCount = 0;
    boolean hasEndedCall = false;
    for (CommitGate source : collectGates(/* shouldAbandon= */ true)) {
      TransactionId id = source.refuseAttempts();
      boolean isEnded = source.isEnded();
      hasEndedCall |= isEnded;
      if (id != null) {
        ids.add(id);
        undecidedCount += isEnded ? 0 : 1;
      }
      if (id != null || !isEnded) {
        lastId = id;
      }
    }
    if (lastId != null && undecidedCount <= 1) {
      return new OutcomeUnknownException(lastId, "the timeout of its future expired");
    }
    if (ids.isEmpty() && !hasEndedCall) {
      return new TimeoutException();
    }
    // The outcome of any one id would be mistaken for that of the whole stage.
    return new OutcomeUnknownException(
        TransactionId.createPlaceholder(clusterId),
        ids.isEmpty()
            ? "a dependent stage timed out while it was waiting for code outside the client"
            : "a stage of several transactions timed out, of which these may commit: " + ids);
  }

  /** Returns the gates in the order of their start. Not recursive, because chains can be long. */
  private List<CommitGate> collectGates(boolean shouldAbandon) {
    Set<CommitGate> gates = new LinkedHashSet<>();
    Set<StageScope> visitedScopes = new HashSet<>();
    ArrayDeque<StageScope> stack = new ArrayDeque<>(List.of(this));
    while (!stack.isEmpty()) {
      StageScope scope = stack.pop();
      if (scope.gate != null) {
        gates.add(scope.gate);
      } else if (!scope.equals(EMPTY) && visitedScopes.add(scope)) {
        List<StageScope> nextScopes = scope.getSources(shouldAbandon);
        for (int index = nextScopes.size() - 1; index >= 0; index--) {
          stack.push(nextScopes.get(index));
        }
      }
    }
    return List.copyOf(gates);
  }

  private synchronized List<StageScope> getSources(boolean shouldAbandon) {
    isAbandoned |= shouldAbandon;
    return sources;
  }
}
