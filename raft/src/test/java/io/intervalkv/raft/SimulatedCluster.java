package io.intervalkv.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One Raft group on a simulated clock, network and disks. It is fault-free by default. */
final class SimulatedCluster {
  static final int ELECTION_TIMEOUT_MILLIS = 50;
  static final int INSTALL_DURATION_MILLIS = 20;
  static final int TICK_MILLIS = 5;

  /** Bounds of a few entries, so that short tests reach all of them. */
  static final RaftSettings SMALL_SETTINGS =
      new RaftSettings(15_000_000, 40_000_000, 300, 1_000, 500, 3_000);

  record Envelope(int senderId, int receiverId, RaftMessage message) {}

  private record Task(long dueMillis, long sequence, Runnable action) {}

  final SplittableRandom random;
  final RaftSettings settings;
  final SafetyChecker checker = new SafetyChecker();
  final List<Envelope> sentEnvelopes = new ArrayList<>();
  Predicate<Envelope> dropFilter = _ -> false;
  Supplier<ReplayLimiter> replayLimiterFactory = ReplayLimiter::new;

  /** Whether an operator confirms each intact disk at a restart. */
  boolean isConfirmingDisks;

  boolean canFetchEntries = true;
  double lossRate;
  double duplicationRate;
  double longDelayRate;
  double installAbortRate;
  int maxNetworkDelayMillis = 1;
  int maxDiskDelayMillis = 1;
  int minDiskDelayMillis = 1;
  int extraDataDelayMillis;
  int installDurationMillis = INSTALL_DURATION_MILLIS;
  int repairDurationMillis = INSTALL_DURATION_MILLIS;
  int installCount;
  int recoveryCount;
  long nowMillis;

  private final Membership initialMembership;
  private final TreeMap<Integer, SimulatedMember> members = new TreeMap<>();
  private final BitSet blockedLinks = new BitSet();

  /** By member id: an earlier process that still runs. */
  private final TreeMap<Integer, SimulatedMember> duplicates = new TreeMap<>();

  /** The members with two processes that can both still be admitted. */
  private final BitSet contestedIds = new BitSet();

  private final BitSet linksToDuplicates = new BitSet();
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::dueMillis).thenComparingLong(Task::sequence));
  private long taskCount;
  private int proposalCount;

  SimulatedCluster(int voterCount) {
    this(1, voterCount, SMALL_SETTINGS);
  }

  SimulatedCluster(long seed, int voterCount, RaftSettings settings) {
    random = new SplittableRandom(seed);
    this.settings = settings;
    initialMembership =
        new Membership(IntStream.rangeClosed(1, voterCount).boxed().toList(), List.of());
    initialMembership.voters().forEach(id -> startMember(id, createEmptyDisk(id)));
    isConfirmingDisks = true;
    scheduleTask(0, this::tickMembers);
  }

  SimulatedDisk createEmptyDisk(int id) {
    boolean isFounder = initialMembership.voters().contains(id);
    return new SimulatedDisk(isFounder ? initialMembership : new Membership(List.of(), List.of()));
  }

  SimulatedMember startMember(int id, SimulatedDisk disk) {
    SimulatedMember member = new SimulatedMember(this, id, disk);
    members.put(id, member);
    member.hasOverlapped = hasDuplicate(id);
    if (isConfirmingDisks) {
      confirmDiskIfIntact(member);
    }
    return member;
  }

  /**
   * An admitted process that keeps running is no fault once its successor is admitted, unless it is
   * a witness.
   */
  boolean isFaulty(SimulatedMember member) {
    return member.disk.isRecovering
        || member.disk.isRepairingLoss
        || contestedIds.get(member.id)
        || (hasDuplicate(member.id) && duplicates.get(member.id).heldPromiseCount > 0);
  }

  boolean hasDuplicate(int id) {
    return duplicates.containsKey(id);
  }

  void confirmDiskIfIntact(SimulatedMember member) {
    if (member.replica.isRecovering() && !isFaulty(member) && !hasDuplicate(member.id)) {
      member.replica.confirmDisk(
          members.values().stream()
              .map(other -> other.replica.getMembership().getIncarnation(member.id))
              .toList());
    }
  }

  /** Restarts each process that the report of another member would stop. */
  void restartReplacedMembers() {
    for (SimulatedMember member : listMembers()) {
      if (listOtherMembers(member).stream().anyMatch(member::isReplacedAccordingTo)) {
        restartMember(member);
      }
    }
  }

  /** Starts a second process of {@code member}, which receives all its messages. */
  SimulatedMember duplicateMember(SimulatedMember member, SimulatedDisk disk) {
    duplicates.put(member.id, member);
    member.hasOverlapped = true;
    contestedIds.set(member.id, member.replica.isRecovering());
    routeToDuplicate(member.id, List.of());

    disk.isRecovering = true;
    return startMember(member.id, disk);
  }

  /** Delivers the messages of {@code senderIds} to the earlier process of member {@code id}. */
  void routeToDuplicate(int id, List<Integer> senderIds) {
    members
        .keySet()
        .forEach(
            senderId ->
                linksToDuplicates.set(getLinkIndex(senderId, id), senderIds.contains(senderId)));
  }

  /**
   * Stops the earlier process of member {@code id}.
   *
   * @param isRestarted whether the member also restarts, on the disk of either process
   */
  void removeDuplicate(int id, boolean isRestarted) {
    SimulatedMember duplicate = duplicates.remove(id);
    crashMember(duplicate, 0);
    contestedIds.clear(id);
    if (!isRestarted) {
      return;
    }
    SimulatedMember member = members.get(id);
    member.disk.isRecovering = true;
    if (member.isAlive) {
      restartInRecoveryMode(member, random.nextBoolean() ? member.disk : duplicate.disk);
    }
  }

  SimulatedDisk createLostDisk(int id) {
    SimulatedDisk disk = createEmptyDisk(id);
    disk.isLost = true;
    return disk;
  }

  void crashMember(SimulatedMember member, int survivingOperationCount) {
    member.isAlive = false;
    member.store.simulateCrash(survivingOperationCount);
  }

  /** Crashes {@code member}, losing all pending writes, and starts it on its disk. */
  SimulatedMember restartMember(SimulatedMember member) {
    crashMember(member, 0);
    return startMember(member.id, member.disk);
  }

  SimulatedMember restartInRecoveryMode(SimulatedMember member, SimulatedDisk replacementDisk) {
    crashMember(member, 0);
    replacementDisk.isRecovering = true;
    return startMember(member.id, replacementDisk);
  }

  SimulatedMember getMember(int id) {
    return members.get(id);
  }

  List<SimulatedMember> listMembers() {
    return List.copyOf(members.values());
  }

  List<SimulatedMember> listOtherMembers(SimulatedMember excluded) {
    return members.values().stream().filter(member -> member.id != excluded.id).toList();
  }

  /** Returns the live member that accepts proposals in the highest term. */
  Optional<SimulatedMember> findLeader() {
    return members.values().stream()
        .filter(member -> member.isAlive && member.replica.isAcceptingProposals())
        .max(Comparator.comparingLong(member -> member.replica.getTerm()));
  }

  SimulatedMember waitForLeader() {
    waitUntil(() -> findLeader().isPresent());
    runFor(2 * ELECTION_TIMEOUT_MILLIS);
    return findLeader().orElseThrow();
  }

  /** Proposes {@code count} distinct commands, and returns the result for the last. */
  long proposeCommands(SimulatedMember member, int count, int sizeBytes) {
    long index = RaftReplica.REFUSED;
    for (int i = 0; i < count; i++) {
      index =
          member.replica.propose(ByteBuffer.allocate(sizeBytes).putInt(++proposalCount).array());
    }
    return index;
  }

  void waitUntilApplied(SimulatedMember member, long index) {
    assertThat(index).isPositive();
    waitUntil(() -> member.replica.getAppliedIndex() >= index);
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(runUntil(condition)).as("condition met within the simulated timeout").isTrue();
  }

  boolean runUntil(BooleanSupplier condition) {
    long deadlineMillis = nowMillis + 20_000;
    while (!condition.getAsBoolean() && nowMillis < deadlineMillis) {
      runFor(1);
    }
    return condition.getAsBoolean();
  }

  void runFor(int durationMillis) {
    long endMillis = nowMillis + durationMillis;
    while (tasks.element().dueMillis() <= endMillis) {
      Task task = tasks.remove();
      nowMillis = task.dueMillis();
      task.action().run();
    }
    nowMillis = endMillis;
  }

  void scheduleTask(int delayMillis, Runnable action) {
    tasks.add(new Task(nowMillis + delayMillis, taskCount++, action));
  }

  void blockLink(int senderId, int receiverId) {
    blockedLinks.set(getLinkIndex(senderId, receiverId));
  }

  void isolateMember(int id) {
    for (int otherId : members.keySet()) {
      blockLink(id, otherId);
      blockLink(otherId, id);
    }
  }

  void unblockLinks() {
    blockedLinks.clear();
  }

  boolean isConnected(int senderId, int receiverId) {
    return !blockedLinks.get(getLinkIndex(senderId, receiverId));
  }

  /** Returns the messages of {@code type} to {@code receiverId}, including dropped ones. */
  <T extends RaftMessage> List<T> listSentMessages(int receiverId, Class<T> type) {
    return sentEnvelopes.stream()
        .filter(envelope -> envelope.receiverId() == receiverId)
        .map(Envelope::message)
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  void sendMessage(Envelope envelope) {
    sentEnvelopes.add(envelope);
    if (!isConnected(envelope.senderId(), envelope.receiverId())
        || dropFilter.test(envelope)
        || random.nextDouble() < lossRate) {
      return;
    }
    do {
      scheduleTask(
          drawNetworkDelayMillis() + (envelope.message().isControl() ? 0 : extraDataDelayMillis),
          () -> {
            SimulatedMember receiver = members.get(envelope.receiverId());
            if (linksToDuplicates.get(getLinkIndex(envelope.senderId(), envelope.receiverId()))) {
              receiver = duplicates.getOrDefault(envelope.receiverId(), receiver);
            }
            if (receiver != null && receiver.isAlive) {
              receiver.replica.handleMessage(envelope.senderId(), envelope.message());
            }
          });
    } while (random.nextDouble() < duplicationRate);
  }

  int drawNetworkDelayMillis() {
    return 1 + random.nextInt(random.nextDouble() < longDelayRate ? 600 : maxNetworkDelayMillis);
  }

  int drawDiskDelayMillis() {
    return random.nextInt(minDiskDelayMillis, maxDiskDelayMillis + 1);
  }

  private static int getLinkIndex(int senderId, int receiverId) {
    return 16 * senderId + receiverId;
  }

  private void tickMembers() {
    for (SimulatedMember member :
        Stream.concat(members.values().stream(), duplicates.values().stream()).toList()) {
      if (member.isAlive) {
        member.replica.tick(TimeUnit.MILLISECONDS.toNanos(nowMillis));
      }
    }
    scheduleTask(TICK_MILLIS, this::tickMembers);
  }
}
