package io.intervalkv.client.internal;

import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.TransactionId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The gates of the transactions that a future waits for. The future may complete early only if all
 * of them are cancelled, including those that a {@link StageFunction} starts later.
 */
final class StageScope {
  static final StageScope EMPTY = new StageScope(null, List.of());

  private static final int MIN_COMPACTION_SIZE = 8;

  /** A power of two. Functions at the multiples of this {@link #depth} are checkpoints. */
  private static final int CHECKPOINT_INTERVAL = 16;

  /** Null unless this is the scope of one call. */
  private final @Nullable CommitGate gate;

  /** In the order of their start. The list is replaced, not modified. */
  private List<StageScope> sources;

  /** Whether the transactions that a function starts must not commit. */
  private volatile boolean isAbandoned;

  private volatile EarlyCompletion freeze = EarlyCompletion.NONE;

  /** Calls that ended before a function did, which could see the results. */
  private volatile List<CommitGate> predecessors = List.of();

  /** Whether a function of {@code thenCompose} has yet to return a stage of the client. */
  private volatile boolean isAwaitingApplication;

  /** Whether {@link #sources} are the scope of the preceding stages and that of one function. */
  private boolean isCallbackStage;

  private boolean isFunctionUnfinished;
  private boolean isFunctionRunning;

  /** The state of a function at its abandonment, since it may finish before the caller's check. */
  private volatile boolean wasAbandonedWhilePending;

  private volatile boolean wasAbandonedWhileRunning;

  /** How many more sources a running function may add before they are compacted. */
  private int remainingSourceCount = MIN_COMPACTION_SIZE;

  /** The number of functions in the chain that created this function, including itself. */
  private long depth;

  /** The nearest checkpoint of that chain that {@link #compactCheckpoints} has yet to compact. */
  private volatile @Nullable StageScope checkpoint;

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

  /**
   * Returns the scope of what a {@link StageFunction} starts.
   *
   * @param parent the scope of the function that is creating the stage
   */
  static StageScope createForFunction(@Nullable StageScope parent) {
    StageScope scope = combineScopes();
    scope.isFunctionUnfinished = true;
    scope.depth = parent == null ? 1 : parent.depth + 1;
    if (parent != null) {
      scope.checkpoint = parent.isCheckpoint() ? parent : parent.checkpoint;
    }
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

  void startFunction() {
    synchronized (this) {
      isFunctionRunning = true;
    }
    if (isCheckpoint()) {
      compactCheckpoints();
    }
  }

  private boolean isCheckpoint() {
    return depth % CHECKPOINT_INTERVAL == 0;
  }

  /**
   * In an asynchronous loop each function creates the next, and the application may retain any of
   * their stages. As in a Fenwick tree, the checkpoint at depth n comes to reference that at n +
   * lowestOneBit(n), so a stage retains a logarithmic number of finished functions.
   */
  private void compactCheckpoints() {
    StageScope ancestor = checkpoint;
    while (ancestor != null && ancestor.depth + Long.lowestOneBit(ancestor.depth) <= depth) {
      ancestor.compactSources();
      ancestor = ancestor.checkpoint;
    }
    checkpoint = ancestor;
  }

  synchronized void finishFunction() {
    isFunctionRunning = false;
    isFunctionUnfinished = false;
    functionStage = null;
  }

  /** Returns whether this is the scope of a function that may still start a transaction. */
  private synchronized boolean isFunctionPending() {
    return isFunctionRunning
        || (isFunctionUnfinished && (functionStage == null || !functionStage.isDone()));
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
    if (functionScope.getSources(/* shouldAbandon= */ false).isEmpty()
        || functionScope.compactSources() == 0) {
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
    for (StageScope source : flattenScopes(List.of(this))) {
      if (source.gate != null && source.gate.isEnded()) {
        endedGatesByCommit.put(source.gate.getCommittingId() != null, source.gate);
      } else {
        runningSources.add(source);
      }
    }
    predecessors = List.copyOf(endedGatesByCommit.values());
    synchronized (this) {
      isCallbackStage = false;
      sources = runningSources;
    }
  }

  /** Flattens the sources of a function, on any thread, and returns their number. */
  @SuppressWarnings("ReferenceEquality") // Each change replaces the list.
  private int compactSources() {
    List<StageScope> oldSources = getSources(/* shouldAbandon= */ false);
    List<StageScope> newSources = flattenScopes(oldSources);
    synchronized (this) {
      if (sources == oldSources) {
        sources = newSources;
      }
      remainingSourceCount = Math.max(MIN_COMPACTION_SIZE, newSources.size());
    }
    return newSources.size();
  }

  /**
   * Returns scopes with the same effect as {@code roots}: all pending functions, whose stages a
   * later stage may wait for, all calls that may still change, and two calls of each final state.
   */
  private static List<StageScope> flattenScopes(List<StageScope> roots) {
    List<StageScope> pendingScopes = new ArrayList<>();
    List<StageScope> finishedScopes = new ArrayList<>();
    visitScopes(
        roots,
        scope -> {
          // This check comes first, because only a pending function gets further sources.
          if (scope.isFunctionPending()) {
            pendingScopes.add(scope);
            return List.of();
          }
          finishedScopes.add(scope);
          return scope.getSources(/* shouldAbandon= */ false);
        });
    List<StageScope> scopes = new ArrayList<>();
    Map<CommitGate.FinalState, Integer> countsByState = new EnumMap<>(CommitGate.FinalState.class);
    for (CommitGate source : listGates(finishedScopes)) {
      CommitGate.FinalState state = source.findFinalState();
      if (state == null || countsByState.merge(state, 1, Integer::sum) <= 2) {
        scopes.add(createForCall(source));
      }
    }
    scopes.addAll(pendingScopes);
    return scopes;
  }

  private synchronized void setSources(List<StageScope> newSources) {
    sources = newSources;
  }

  /** Adds a call or a function that this running function has created. */
  void addToFunction(StageScope source) {
    boolean isFull;
    synchronized (this) {
      isFull = --remainingSourceCount < 0;
    }
    if (isFull) {
      compactSources();
    }
    addSource(source);
  }

  private void addSource(StageScope source) {
    synchronized (this) {
      // Nested, so that each of many calls costs a constant time.
      sources = List.of(new StageScope(null, sources), source);
    }
    // A section that begins after this wait sees the source.
    freeze.awaitEnd();
    if (isAbandoned) {
      source.abandonCalls();
    }
  }

  private void abandonCalls() {
    collectGates(/* shouldAbandon= */ true).forEach(CommitGate::refuseAttempts);
    runCancellationHandlers();
  }

  /** Must precede {@link #tryCancel} and {@link #abandonAfterTimeout} in their section. */
  void freezeCalls(EarlyCompletion section) {
    List<StageScope> scopes =
        visitScopes(
            List.of(this),
            scope -> {
              scope.freeze = section;
              return scope.getSources(/* shouldAbandon= */ false);
            });
    listGates(scopes).forEach(source -> source.freezeCall(section));
  }

  /**
   * Returns true only if no transaction of this scope has committed, and none ever will. Otherwise
   * it has no effect.
   */
  boolean tryCancel() {
    if (!collectGates(/* shouldAbandon= */ false).stream().allMatch(CommitGate::isCancellable)) {
      return false;
    }
    collectGates(/* shouldAbandon= */ true).forEach(CommitGate::refuseAttempts);
    return true;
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
        hasEndedCall && ids.stream().allMatch(TransactionId::isPlaceholder)
            ? "a stage timed out that depends on code outside the client, which may commit"
            : "a stage of several transactions timed out, of which these may commit: " + ids);
  }

  /** Returns the id of the only transaction whose result the application has not yet received. */
  private static @Nullable TransactionId findDecidingId(List<StageScope> scopes) {
    List<CommitGate> gates =
        scopes.stream().map(scope -> scope.gate).filter(Objects::nonNull).distinct().toList();
    if (gates.size() != 1
        || scopes.stream().anyMatch(scope -> scope.wasAbandonedWhileRunning)
        || (gates.get(0).isEnded()
            && scopes.stream()
                .anyMatch(
                    scope -> scope.isAwaitingApplication || scope.wasAbandonedWhilePending))) {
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

  private List<StageScope> collectScopes(boolean shouldAbandon) {
    return visitScopes(List.of(this), scope -> scope.getSources(shouldAbandon));
  }

  /** Returns the calls in the order of their start. Not recursive, because chains can be long. */
  private static List<StageScope> visitScopes(
      List<StageScope> roots, Function<StageScope, List<StageScope>> sourceGetter) {
    Set<StageScope> scopes = new LinkedHashSet<>();
    ArrayDeque<StageScope> stack = new ArrayDeque<>(roots);
    while (!stack.isEmpty()) {
      StageScope scope = stack.pop();
      if (!scope.equals(EMPTY) && scopes.add(scope)) {
        List<StageScope> nextScopes = sourceGetter.apply(scope);
        for (int index = nextScopes.size() - 1; index >= 0; index--) {
          stack.push(nextScopes.get(index));
        }
      }
    }
    return List.copyOf(scopes);
  }

  private synchronized List<StageScope> getSources(boolean shouldAbandon) {
    if (shouldAbandon && !isAbandoned) {
      isAbandoned = true;
      wasAbandonedWhilePending = isFunctionPending();
      wasAbandonedWhileRunning = isFunctionRunning;
    }
    return sources;
  }
}
