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
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The gates of the transactions that a future waits for. The future may complete early only if all
 * of them are cancelled, including those that a {@link StageFunction} starts later.
 */
final class StageScope {
  static final StageScope EMPTY = new StageScope(null, List.of());

  /** Null unless this is the scope of one call. */
  private final @Nullable CommitGate gate;

  /** In the order of their start. The list is replaced, not modified. */
  private List<StageScope> sources;

  /** Whether the transactions that a function starts must not commit. */
  private boolean isAbandoned;

  /** Calls that ended before a function did, which could see the results. */
  private volatile List<CommitGate> predecessors = List.of();

  /** Whether a function of {@code thenCompose} has yet to return a stage of the client. */
  private volatile boolean isAwaitingApplication;

  /** Whether {@link #sources} are the scope of the preceding stages and that of one function. */
  private boolean isCallbackStage;

  private boolean isFunctionUnfinished;

  /** The stage of an unfinished function. */
  private @Nullable Future<?> functionStage;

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

  /** Returns the scope of what a {@link StageFunction} starts. */
  static StageScope createForFunction() {
    StageScope scope = combineScopes();
    scope.isFunctionUnfinished = true;
    return scope;
  }

  static StageScope createForStage(
      StageScope source, StageScope functionScope, boolean isComposition) {
    StageScope scope = combineScopes(source, functionScope);
    scope.isAwaitingApplication = isComposition;
    scope.isCallbackStage = !isComposition;
    return scope;
  }

  synchronized void watchStage(Future<?> stage) {
    functionStage = isFunctionUnfinished ? stage : null;
  }

  synchronized void finishFunction() {
    isFunctionUnfinished = false;
    functionStage = null;
  }

  /** Returns whether this is the scope of a function that may still start a transaction. */
  private synchronized boolean isFunctionPending() {
    return isFunctionUnfinished && (functionStage == null || !functionStage.isDone());
  }

  /** Adds the scope of the stage that a function of {@code thenCompose} has returned. */
  void finishComposition(StageScope returnedScope) {
    summarizeSources();
    addSource(returnedScope);
    predecessors = predecessors.stream().filter(ended -> ended.getCommittingId() != null).toList();
    isAwaitingApplication = false;
  }

  /** Follows any other function, and shortens the chain of scopes. */
  void finishCallback() {
    List<StageScope> parts = getSources(/* shouldAbandon= */ false);
    StageScope functionScope = parts.get(1);
    // The stage does not wait for the stages that its function has created.
    List<CommitGate> gates =
        functionScope.getSources(/* shouldAbandon= */ false).isEmpty()
            ? List.of()
            : functionScope.collectGates(/* shouldAbandon= */ false);
    functionScope.setSources(gates.stream().map(StageScope::createForCall).toList());
    if (gates.isEmpty()) {
      setSources(List.of(parts.get(0).skipCallbacks(), functionScope));
    } else {
      summarizeSources();
    }
  }

  /** Returns the first scope of this chain that is not a callback's without a transaction. */
  private StageScope skipCallbacks() {
    StageScope scope = this;
    for (StageScope source; (source = scope.findOnlySource()) != null; ) {
      scope = source;
    }
    return scope;
  }

  private @Nullable StageScope findOnlySource() {
    List<StageScope> parts;
    synchronized (this) {
      if (!isCallbackStage) {
        return null;
      }
      parts = sources;
    }
    StageScope functionScope = parts.get(1);
    return !functionScope.isFunctionPending()
            && functionScope.getSources(/* shouldAbandon= */ false).isEmpty()
        ? parts.get(0)
        : null;
  }

  /**
   * Keeps all running calls, all pending functions and two ended calls, so that a long chain needs
   * no more memory.
   */
  void summarizeSources() {
    List<StageScope> runningSources = new ArrayList<>();
    Map<Boolean, CommitGate> endedGatesByCommit = new TreeMap<>();
    List<StageScope> scopes = collectScopes(/* shouldAbandon= */ false);
    // A function that finishes on another thread after this check is kept, with its gates.
    List<StageScope> pendingScopes = scopes.stream().filter(StageScope::isFunctionPending).toList();
    for (CommitGate source : collectGates(/* shouldAbandon= */ false)) {
      if (source.isEnded()) {
        endedGatesByCommit.put(source.getCommittingId() != null, source);
      } else {
        runningSources.add(createForCall(source));
      }
    }
    predecessors = List.copyOf(endedGatesByCommit.values());
    runningSources.addAll(pendingScopes);
    synchronized (this) {
      isCallbackStage = false;
      sources = runningSources;
    }
  }

  private synchronized void setSources(List<StageScope> newSources) {
    sources = newSources;
  }

  void addSource(StageScope source) {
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
  Exception abandonAfterTimeout(long clusterId, Exception definiteFailure) {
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
      return definiteFailure;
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
