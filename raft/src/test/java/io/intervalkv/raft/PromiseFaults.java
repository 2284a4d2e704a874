package io.intervalkv.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Makes, releases and fences promises at random moments. It keeps the contracts of {@link
 * RaftReplica#setWitness} and {@link RaftReplica#setFencedIncarnations}, and needs no messages.
 */
final class PromiseFaults {
  private static final class Promise {
    final SimulatedMember owner;
    final long incarnation;
    final SimulatedMember witness;
    final long witnessIncarnation;
    final LogPosition position;
    boolean isFenced;

    Promise(SimulatedMember owner, SimulatedMember witness) {
      this.owner = owner;
      this.witness = witness;
      incarnation = owner.replica.getIncarnation();
      witnessIncarnation = witness.replica.getIncarnation();
      position = owner.replica.setWitness(witness.id);
      owner.disk.witnessId = witness.id;
      witness.heldPromiseCount++;
    }

    boolean hasOwner() {
      return owner.isAlive && owner.replica.getIncarnation() == incarnation;
    }

    boolean hasWitness() {
      return witness.isAlive && witness.replica.getIncarnation() == witnessIncarnation;
    }
  }

  int fenceCount;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final List<Promise> promises = new ArrayList<>();

  PromiseFaults(SimulatedCluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
  }

  /** Runs once per millisecond. */
  void advancePromises() {
    promises.removeIf(promise -> !promise.hasOwner() && !promise.hasWitness());
    List<SimulatedMember> members = cluster.listMembers();
    if (random.nextInt(10) == 0) {
      makePromise(
          members.get(random.nextInt(members.size())), members.get(random.nextInt(members.size())));
    }
    for (Promise promise : List.copyOf(promises)) {
      if (random.nextInt(promise.isFenced ? 1_000 : 150) == 0) {
        endPromise(promise);
      } else if (cluster.getMember(promise.owner.id).replica.isRecovering()) {
        fencePromise(promise);
      }
    }
  }

  void endPromises() {
    List.copyOf(promises).forEach(this::endPromise);
  }

  private void makePromise(SimulatedMember owner, SimulatedMember witness) {
    if (owner.id != witness.id
        && owner.isAlive
        && owner.replica.getWitnessId() == 0
        && !owner.replica.isRecovering()
        && !witness.replica.isRecovering()) {
      promises.add(new Promise(owner, witness));
    }
  }

  private void fencePromise(Promise promise) {
    if (promise.isFenced
        || !promise.hasWitness()
        || promise.witness.replica.getLastPosition().isBehind(promise.position)) {
      return;
    }
    promise.isFenced = true;
    fenceCount++;
    promise.witness.replica.setFencedIncarnations(
        promises.stream()
            .filter(other -> other.isFenced && other.witness.equals(promise.witness))
            .filter(Promise::hasWitness)
            .map(other -> other.incarnation)
            .toList());
  }

  private void endPromise(Promise promise) {
    if (promise.hasOwner() && promise.isFenced) {
      // A replaced process that recovers again is a new fault, which may exceed the minority.
      if (cluster.getMember(promise.owner.id).equals(promise.owner)) {
        promise.owner.replica.renounceAdmission(random.nextLong());
      }
    } else if (promise.hasOwner()) {
      promises.remove(promise);
      promise.witness.heldPromiseCount--;
      promise.owner.replica.setWitness(0);
      promise.owner.disk.witnessId = 0;
    }
  }
}
