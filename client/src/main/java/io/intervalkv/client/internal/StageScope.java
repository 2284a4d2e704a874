package io.intervalkv.client.internal;

import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.TransactionId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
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

  /** Calls that ended before a function of {@code thenCompose} did, which could see the results. */
  private volatile List<CommitGate> predecessors = List.of();

  /** Whether that function has yet to return, or has returned a stage of other code. */
  private volatile boolean isAwaitingApplication;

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

  static StageScope createForComposition(StageScope source) {
    StageScope scope = combineScopes(source);
    scope.isAwaitingApplication = true;
    return scope;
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
    summarizeSources();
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
      summarizeSources();
      addSource(future.getScope());
      predecessors =
          predecessors.stream().filter(ended -> ended.getCommittingId() != null).toList();
      isAwaitingApplication = false;
    }
    return stage;
  }

  /** Keeps all running calls and two ended ones, so that a long chain needs no more memory. */
  private void summarizeSources() {
    List<StageScope> runningSources = new ArrayList<>();
    Map<Boolean, CommitGate> endedGatesByCommit = new TreeMap<>();
    for (CommitGate source : collectGates(/* shouldAbandon= */ false)) {
      if (source.isEnded()) {
        endedGatesByCommit.put(source.getCommittingId() != null, source);
      } else {
        runningSources.add(createForCall(source));
      }
    }
    predecessors = List.copyOf(endedGatesByCommit.values());
    synchronized (this) {
      sources = runningSources;
    }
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
    List<StageScope> scopes = collectScopes(/* shouldAbandon= */ true);
    List<TransactionId> ids = new ArrayList<>();
    boolean hasEndedCall = false;
    for (CommitGate source : listGates(scopes)) {
      TransactionId id = source.refuseAttempts();
      hasEndedCall |= source.isEnded();
      if (id != null) {
        ids.add(id);
      }
    }
    TransactionId decidingId = findDecidingId(scopes);
    if (decidingId != null) {
      return new OutcomeUnknownException(decidingId, "the timeout of its future expired");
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

  /** Returns the id of the only transaction whose result the application has not yet received. */
  private static @Nullable TransactionId findDecidingId(List<StageScope> scopes) {
    List<CommitGate> gates =
        scopes.stream().map(scope -> scope.gate).filter(Objects::nonNull).distinct().toList();
    if (gates.size() != 1
        || (gates.get(0).isEnded()
            && scopes.stream().anyMatch(scope -> scope.isAwaitingApplication))) {
      return null;
    }
    return gates.get(0).getCommittingId();
  }

  private List<CommitGate> collectGates(boolean shouldAbandon) {
    return listGates(collectScopes(shouldAbandon));
  }

  private static List<CommitGate> listGates(List<StageScope> scopes) {
    Set<CommitGate> gates = new LinkedHashSet<>();
    for (StageScope scope : scopes) {
      gates.addAll(scope.predecessors);
      if (scope.gate != null) {
        gates.add(scope.gate);
      }
    }
    return List.copyOf(gates);
  }

  /** Returns the calls in the order of their start. Not recursive, because chains can be long. */
  private List<StageScope> collectScopes(boolean shouldAbandon) {
    Set<StageScope> scopes = new LinkedHashSet<>();
    ArrayDeque<StageScope> stack = new ArrayDeque<>(List.of(this));
    while (!stack.isEmpty()) {
      StageScope scope = stack.pop();
      if (!scope.equals(EMPTY) && scopes.add(scope)) {
        List<StageScope> nextScopes = scope.getSources(shouldAbandon);
        for (int index = nextScopes.size() - 1; index >= 0; index--) {
          stack.push(nextScopes.get(index));
        }
      }
    }
    return List.copyOf(scopes);
  }

  private synchronized List<StageScope> getSources(boolean shouldAbandon) {
    isAbandoned |= shouldAbandon;
    return sources;
  }
}
