package io.intervalkv.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Explores all states of an abstract model of admissions and promises, within {@link Bounds}. See
 * journal/restart-during-outage.md.
 *
 * <p>One step elects the longest log of any set of processes, admits them, and commits an entry, so
 * every partition is covered. A commit is lost if that log lacks the latest entry. All other
 * messages can be delayed, repeated or lost. A memory restore of a member is a rollback, since the
 * process restarts. {@link RandomFaultTest} covers what this model omits: terms, uncommitted
 * entries and changes of the voters.
 */
final class PromiseModel {
  private static final int NONE = -1;

  /** The rules that a run can omit. */
  enum Rule {
    PROMISER_COUNTS_ONLY_WITH_WITNESS,
    UNANIMITY_NEEDS_WITNESS,
    WITNESS_HOLDS_PROMISED_LOG,
    WITNESS_IGNORES_RELEASED_PROMISE,
    WITNESS_FENCES_AT_ARBITER,
    WITNESS_FORGETS_AT_RESTART,
    FENCE_PREVENTS_RELEASE,
    FENCE_COVERS_ONE_INCARNATION,
    CONFIRMED_PROCESS_INHERITS_PROMISE,
    RESTORED_ARBITER_FORGETS
  }

  record Bounds(int voterCount, int commitCount, int startCount, int promiseCount) {}

  /**
   * @param lossTrace the steps of a shortest run that loses a commit
   * @param fencedCommitCount the steps that committed only by means of a fence
   */
  record Result(int stateCount, int fencedCommitCount, Optional<List<String>> lossTrace) {}

  private enum Status {
    UNKNOWN,
    HELD,
    RELEASED,
    FENCED
  }

  /**
   * A process. Its index in {@link State#processes} is its incarnation.
   *
   * @param predecessor the incarnation that an operator has confirmed it to continue
   * @param isIntact whether its disk has all that its member acknowledged, and is the only one
   * @param promiseIndex the promise that its disk records
   */
  private record NodeProcess(
      int member, int logLength, int predecessor, boolean isIntact, int promiseIndex) {
    static final NodeProcess ENDED = new NodeProcess(NONE, 0, NONE, false, NONE);

    NodeProcess markFaulty() {
      return new NodeProcess(member, logLength, predecessor, false, promiseIndex);
    }

    NodeProcess withPromise(int index) {
      return new NodeProcess(member, logLength, predecessor, isIntact, index);
    }
  }

  /** The witness is a process. A promise before a clean stop has no arbiter. */
  private record Promise(
      int owner,
      int witness,
      int witnessMember,
      int logLength,
      boolean hasArbiter,
      Status atArbiter,
      Status atWitness) {
    Promise withStatus(Status arbiterStatus, Status witnessStatus) {
      return new Promise(
          owner, witness, witnessMember, logLength, hasArbiter, arbiterStatus, witnessStatus);
    }
  }

  /**
   * @param admissions for each log length, the admitted process of each member
   */
  private record State(
      List<NodeProcess> processes, List<Promise> promises, List<List<Integer>> admissions) {
    State withProcess(int index, NodeProcess process) {
      return new State(replaceElement(processes, index, process), promises, admissions);
    }

    State withPromise(int index, Promise promise) {
      return new State(processes, replaceElement(promises, index, promise), admissions);
    }

    /** The default would collide for most states, whose fields are small numbers. */
    @Override
    public int hashCode() {
      int hash = 0;
      for (List<?> list : List.of(processes, promises, admissions)) {
        for (Object element : list) {
          hash = Integer.rotateLeft(hash, 13) * 0x9E3779B9 + element.hashCode();
        }
      }
      return hash;
    }

    /**
     * An admitted process that keeps running is no fault once its successor is admitted, unless it
     * is a witness.
     */
    boolean isFaulty(int index) {
      NodeProcess process = processes.get(index);
      return process.member != NONE
          && !process.isIntact
          && (!isAdmitted(index)
              || admissions.getLast().get(process.member) == index
              || promises.stream().anyMatch(promise -> promise.witness == index));
    }

    int getAdmitted(int logLength, int member) {
      return admissions.get(logLength).get(member);
    }

    boolean isAdmitted(int index) {
      NodeProcess process = processes.get(index);
      return process.member != NONE && getAdmitted(process.logLength, process.member) == index;
    }
  }

  private record Step(State source, String action) {}

  private final Bounds bounds;
  private final Set<Rule> rules;
  private int fencedCommitCount;
  private Step lossStep;

  PromiseModel(Bounds bounds, Set<Rule> rules) {
    this.bounds = bounds;
    this.rules = rules;
  }

  Result exploreStates() {
    List<Integer> members = IntStream.range(0, bounds.voterCount).boxed().toList();
    State initial =
        new State(
            members.stream().map(member -> new NodeProcess(member, 0, NONE, true, NONE)).toList(),
            List.of(),
            List.of(members));
    Map<State, Step> stepsByState = new HashMap<>(Map.of(initial, new Step(initial, "")));
    ArrayDeque<State> queue = new ArrayDeque<>(List.of(initial));
    while (!queue.isEmpty() && lossStep == null) {
      State state = queue.remove();
      BiConsumer<String, State> visitor =
          (action, next) -> {
            if (stepsByState.putIfAbsent(next, new Step(state, action)) == null) {
              queue.add(next);
            }
          };
      visitCommits(state, 0, List.of(), visitor);
      for (int index = 0; index < state.processes.size(); index++) {
        if (state.processes.get(index).member != NONE) {
          visitFaults(state, index, visitor);
          visitPromiser(state, index, visitor);
        }
      }
      for (int index = 0; index < state.promises.size(); index++) {
        visitHolders(state, index, visitor);
      }
    }
    return new Result(
        stepsByState.size(),
        fencedCommitCount,
        Optional.ofNullable(lossStep)
            .map(
                last ->
                    Stream.iterate(
                            last, step -> !step.action.isEmpty(), s -> stepsByState.get(s.source))
                        .map(Step::action)
                        .toList()
                        .reversed()));
  }

  /** Extends {@code quorum} by at most one process of each member from {@code member} on. */
  private void visitCommits(
      State state, int member, List<Integer> quorum, BiConsumer<String, State> visitor) {
    if (member == bounds.voterCount) {
      if (2 * quorum.size() > bounds.voterCount) {
        visitCommit(state, quorum, visitor);
      }
      return;
    }
    visitCommits(state, member + 1, quorum, visitor);
    for (int index = 0; index < state.processes.size(); index++) {
      if (state.processes.get(index).member == member) {
        visitCommits(state, member + 1, replaceElement(quorum, quorum.size(), index), visitor);
      }
    }
  }

  private void visitCommit(State state, List<Integer> quorum, BiConsumer<String, State> visitor) {
    int logLength = 0;
    for (int index : quorum) {
      logLength = Math.max(logLength, state.processes.get(index).logLength);
    }
    int directCount = 0;
    int fencedCount = 0;
    boolean isUnanimous = quorum.size() == bounds.voterCount;
    for (int index : quorum) {
      if (isCountedDirectly(state, quorum, logLength, index)) {
        directCount++;
      } else if (isCountedByFence(state, quorum, logLength, index)) {
        fencedCount++;
      }
      isUnanimous &=
          !state.isAdmitted(index)
              || (rules.contains(Rule.UNANIMITY_NEEDS_WITNESS)
                  ? isCountedDirectly(state, quorum, logLength, index)
                  : isTrusted(state, logLength, index));
    }
    if (!isUnanimous && 2 * (directCount + fencedCount) <= bounds.voterCount) {
      return;
    }
    fencedCommitCount += !isUnanimous && 2 * directCount <= bounds.voterCount ? 1 : 0;
    if (logLength < state.admissions.size() - 1) {
      lossStep = new Step(state, "commit by " + quorum);
    } else if (logLength < bounds.commitCount) {
      visitor.accept("commit by " + quorum, appendEntry(state, quorum));
    }
  }

  private static State appendEntry(State state, List<Integer> quorum) {
    int logLength = state.admissions.size();
    List<Integer> admitted = new ArrayList<>(state.admissions.getLast());
    List<NodeProcess> processes = new ArrayList<>(state.processes);
    for (int index : quorum) {
      NodeProcess process = processes.get(index);
      boolean wasAdmitted = state.isAdmitted(index);
      if (wasAdmitted && admitted.get(process.member) != index) {
        // The log tells the process that it was replaced, and it exits.
        processes.set(index, NodeProcess.ENDED);
      } else {
        admitted.set(process.member, index);
        processes.replaceAll(other -> other.member == process.member ? other.markFaulty() : other);
        processes.set(
            index,
            new NodeProcess(
                process.member, logLength, NONE, true, wasAdmitted ? process.promiseIndex : NONE));
      }
    }
    return new State(
        processes, state.promises, replaceElement(state.admissions, logLength, admitted));
  }

  private static boolean isTrusted(State state, int logLength, int index) {
    NodeProcess process = state.processes.get(index);
    int admitted = state.getAdmitted(logLength, process.member);
    return admitted == index || admitted == process.predecessor;
  }

  private boolean isCountedDirectly(State state, List<Integer> quorum, int logLength, int index) {
    int promiseIndex = state.processes.get(index).promiseIndex;
    if (!isTrusted(state, logLength, index)) {
      return false;
    }
    if (promiseIndex == NONE
        || !rules.contains(
            state.isAdmitted(index)
                ? Rule.PROMISER_COUNTS_ONLY_WITH_WITNESS
                : Rule.CONFIRMED_PROCESS_INHERITS_PROMISE)) {
      return true;
    }
    int witnessMember = state.promises.get(promiseIndex).witnessMember;
    return quorum.stream()
        .anyMatch(
            other ->
                state.processes.get(other).member == witnessMember
                    && isTrusted(state, logLength, other));
  }

  private boolean isCountedByFence(State state, List<Integer> quorum, int logLength, int index) {
    int member = state.processes.get(index).member;
    return !state.isAdmitted(index)
        && state.promises.stream()
            .anyMatch(
                promise ->
                    promise.atWitness == Status.FENCED
                        && (rules.contains(Rule.FENCE_COVERS_ONE_INCARNATION)
                            ? promise.owner == state.getAdmitted(logLength, member)
                            : state.admissions.stream()
                                .anyMatch(admitted -> admitted.get(member) == promise.owner))
                        && quorum.contains(promise.witness)
                        && isCountedDirectly(state, quorum, logLength, promise.witness));
  }

  private void visitFaults(State state, int index, BiConsumer<String, State> visitor) {
    NodeProcess process = state.processes.get(index);
    if (listProcesses(state, process.member).count() > 1) {
      visitor.accept("end " + index, state.withProcess(index, NodeProcess.ENDED));
    } else if (process.isIntact && !state.isAdmitted(index)) {
      int predecessor = state.getAdmitted(process.logLength, process.member);
      visitor.accept(
          "confirm " + index,
          state.withProcess(
              index,
              new NodeProcess(
                  process.member, process.logLength, predecessor, true, process.promiseIndex)));
    }
    int newIndex = state.processes.size();
    if (newIndex == bounds.voterCount + bounds.startCount) {
      return;
    }
    boolean isFaultTolerated =
        IntStream.range(0, newIndex)
                .filter(state::isFaulty)
                .map(other -> state.processes.get(other).member)
                .filter(member -> member != process.member)
                .distinct()
                .count()
            < bounds.voterCount / 2;
    State stopped = endProcess(state, index, newIndex);
    if (process.isIntact || isFaultTolerated) {
      visitor.accept(
          "restart " + index + " as " + newIndex,
          stopped.withProcess(
              newIndex,
              new NodeProcess(
                  process.member,
                  process.logLength,
                  NONE,
                  process.isIntact,
                  process.promiseIndex)));
    }
    if (!isFaultTolerated) {
      return;
    }
    State cloned = state.withProcess(index, process.markFaulty());
    // A copy without the record of a promise is the least restricted one.
    for (int logLength = 0; logLength <= process.logLength; logLength++) {
      NodeProcess copy = new NodeProcess(process.member, logLength, NONE, false, NONE);
      String suffix = index + " as " + newIndex + " with length " + logLength;
      visitor.accept("roll back " + suffix, stopped.withProcess(newIndex, copy));
      visitor.accept("clone " + suffix, cloned.withProcess(newIndex, copy));
    }
  }

  private State endProcess(State state, int index, int successorIndex) {
    List<Promise> promises = new ArrayList<>(state.promises);
    if (!rules.contains(Rule.WITNESS_FORGETS_AT_RESTART)) {
      // A stored promise returns with a rollback, although it has been released since.
      promises.replaceAll(
          promise ->
              promise.witness != index || promise.atWitness == Status.UNKNOWN
                  ? promise
                  : new Promise(
                      promise.owner,
                      successorIndex,
                      promise.witnessMember,
                      promise.logLength,
                      promise.hasArbiter,
                      promise.atArbiter,
                      Status.HELD));
    }
    return new State(
        replaceElement(state.processes, index, NodeProcess.ENDED), promises, state.admissions);
  }

  private void visitPromiser(State state, int index, BiConsumer<String, State> visitor) {
    NodeProcess process = state.processes.get(index);
    Promise current =
        process.promiseIndex == NONE ? null : state.promises.get(process.promiseIndex);
    if (current != null
        && (current.atArbiter == Status.RELEASED
            || current.atWitness == Status.RELEASED
            || state.getAdmitted(process.logLength, current.witnessMember) != current.witness)) {
      visitor.accept(
          "end promise of " + index, state.withProcess(index, process.withPromise(NONE)));
    }
    int newIndex = state.promises.size();
    if (!state.isAdmitted(index) || newIndex == bounds.promiseCount) {
      return;
    }
    // The members are symmetric, so member 0 makes the first promise, to member 1.
    for (int member = 0; member < bounds.voterCount; member++) {
      int witness = state.getAdmitted(process.logLength, member);
      if (member == process.member
          || (newIndex == 0 && (process.member != 0 || member != 1))
          || (current != null && current.witness != witness)) {
        continue;
      }
      for (boolean hasArbiter : current == null ? List.of(true, false) : List.of(false)) {
        Status atArbiter = hasArbiter ? Status.HELD : Status.UNKNOWN;
        Promise promise =
            new Promise(
                index, witness, member, process.logLength, hasArbiter, atArbiter, Status.UNKNOWN);
        visitor.accept(
            "promise of " + index + " to " + witness + (hasArbiter ? " with an arbiter" : ""),
            state.withPromise(newIndex, promise).withProcess(index, process.withPromise(newIndex)));
      }
    }
  }

  private void visitHolders(State state, int index, BiConsumer<String, State> visitor) {
    Promise promise = state.promises.get(index);
    Status atArbiter = promise.atArbiter;
    Status atWitness = promise.atWitness;
    boolean isRequested =
        state.processes.stream().anyMatch(process -> process.promiseIndex == index);
    BiConsumer<String, Promise> promiseVisitor =
        (action, next) -> visitor.accept(action + " " + index, state.withPromise(index, next));
    if (atArbiter == Status.HELD) {
      promiseVisitor.accept("arbiter fences", promise.withStatus(Status.FENCED, atWitness));
    }
    if (isRequested && isReleasable(atArbiter) && promise.hasArbiter) {
      promiseVisitor.accept("arbiter releases", promise.withStatus(Status.RELEASED, atWitness));
    }
    // An arbiter that forgets its ticket equals one that is not asked again.
    if (promise.hasArbiter && !rules.contains(Rule.RESTORED_ARBITER_FORGETS)) {
      promiseVisitor.accept("restore arbiter of", promise.withStatus(Status.HELD, atWitness));
    }
    if (!state.isAdmitted(promise.witness)) {
      return;
    }
    if ((atWitness == Status.UNKNOWN
            || (atWitness == Status.RELEASED
                && !rules.contains(Rule.WITNESS_IGNORES_RELEASED_PROMISE)))
        && (state.processes.get(promise.witness).logLength >= promise.logLength
            || !rules.contains(Rule.WITNESS_HOLDS_PROMISED_LOG))) {
      promiseVisitor.accept("witness stores", promise.withStatus(atArbiter, Status.HELD));
    }
    if (atWitness == Status.HELD
        && (!promise.hasArbiter
            || atArbiter == Status.FENCED
            || !rules.contains(Rule.WITNESS_FENCES_AT_ARBITER))) {
      promiseVisitor.accept("witness fences", promise.withStatus(atArbiter, Status.FENCED));
    }
    if (isRequested && isReleasable(atWitness)) {
      // The witness has one record per incarnation, so this also releases the earlier promises.
      List<Promise> promises = new ArrayList<>(state.promises);
      boolean isFenced = false;
      for (int other = 0; other <= index; other++) {
        Promise earlier = promises.get(other);
        if (earlier.owner == promise.owner && earlier.witness == promise.witness) {
          isFenced |= !isReleasable(earlier.atWitness);
          promises.set(other, earlier.withStatus(earlier.atArbiter, Status.RELEASED));
        }
      }
      if (!isFenced) {
        visitor.accept(
            "witness releases " + index, new State(state.processes, promises, state.admissions));
      }
    }
  }

  private boolean isReleasable(Status status) {
    return status != Status.FENCED || !rules.contains(Rule.FENCE_PREVENTS_RELEASE);
  }

  private static Stream<NodeProcess> listProcesses(State state, int member) {
    return state.processes.stream().filter(process -> process.member == member);
  }

  /** Appends {@code element} if {@code index} is the size of {@code list}. */
  private static <T> List<T> replaceElement(List<T> list, int index, T element) {
    List<T> copy = new ArrayList<>(list);
    if (index == list.size()) {
      copy.add(element);
    } else {
      copy.set(index, element);
    }
    return List.copyOf(copy);
  }
}
