package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.raft.RaftMessage;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.Frame;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.network.Partition;
import io.intervalkv.simulation.runtime.Machine;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.Trace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A machine is restored with its memory after a commit that only it and {@code holder} have. The
 * paused process of {@code restored} is the snapshot. A second process with the same random
 * numbers, and so with the same admission, plays the time that the restore undoes.
 */
class MemoryRestoreTest {
  private static final long PROCESS_SEED = 5;
  private static final Duration SNAPSHOT_AGE = Duration.ofSeconds(20);
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(8);
  private static final Duration SHORT_PAUSE = Duration.ofMillis(4500);
  private static final Duration LONG_PAUSE = Duration.ofMillis(5001);
  private static final String RESTART_EVENT = "node.restarted_after_pause";

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT.withSize(3, 1));
  private final SimulatedNode restored = cluster.getNodes().get(0);
  private final SimulatedNode holder = cluster.getNodes().get(1);
  private final SimulatedNode outsider = cluster.getNodes().get(2);
  private final TrackedValue trackedValue = new TrackedValue();

  @BeforeEach
  void restartWithKnownSeed() {
    restored.kill();
    restored.setNextProcessSeed(PROCESS_SEED);
    restored.start();
    cluster.waitUntilHealthy();
    verifyAndChangeValue();
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void keepsCommitAfterARestore(boolean isWitnessed, boolean isClockRestored) {
    restoreAfterCommit(isWitnessed, isClockRestored);
    assertThat(countRestarts()).isEqualTo(1);
  }

  /** An allowance for the drift during the partition would exceed the age of the snapshot. */
  @Test
  void keepsCommitAfterARestoreAtTheEndOfALongPartition() {
    Partition partition = isolateNode(restored, outsider);
    cluster.getScheduler().advanceTime(Duration.ofMinutes(10));
    cluster
        .getScheduler()
        .schedule(
            OBSERVATION_PERIOD.plusSeconds(1).toNanos(),
            () -> cluster.getNetwork().removePartition(partition));

    restoreAfterCommit(/* isWitnessed= */ false, /* isClockRestored= */ true);
    assertThat(countRestarts()).isEqualTo(1);
  }

  @Test
  void keepsAdmissionThroughShortPauses() {
    holder.cutPower();
    for (int count = 0; count < 3; count++) {
      restored.pause(SHORT_PAUSE);
      cluster.getScheduler().advanceTime(SHORT_PAUSE.plusMillis(1));
    }
    verifyAndChangeValue();
    assertThat(countRestarts()).isZero();
  }

  @Test
  void keepsAdmissionWhileOnlyTheLoopsAreStalled() {
    holder.cutPower();
    restored.getLoops().forEach(loop -> loop.pause(SNAPSHOT_AGE));
    cluster.getScheduler().advanceTime(SNAPSHOT_AGE);
    verifyAndChangeValue();
    assertThat(countRestarts()).isZero();
  }

  @Test
  void keepsAdmissionAfterAJumpOfTheWallClock() {
    holder.cutPower();
    restored.getMachine().setClockOffsetMicros(TimeUnit.HOURS.toMicros(1));
    outsider.getMachine().setClockOffsetMicros(TimeUnit.HOURS.toMicros(1));
    cluster.getScheduler().advanceTime(OBSERVATION_PERIOD);
    assertThat(countRestarts()).isZero();
  }

  @Test
  void sendsNothingBetweenALongPauseAndTheRestart() {
    restored.pause(LONG_PAUSE);
    cluster.getScheduler().advanceTime(LONG_PAUSE.minusMillis(1));
    List<Frame> frames = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            frame -> {
              if (frame.source().equals(restored.getMachine()) && countRestarts() == 0) {
                frames.add(frame);
              }
            });
    cluster.waitUntil("the restart", () -> countRestarts() == 1);
    assertThat(frames).isEmpty();
  }

  @Test
  void servesWithoutAConfirmationAfterALongPauseOfAllNodes() {
    cluster.getNodes().forEach(node -> node.pause(LONG_PAUSE));
    cluster.getScheduler().advanceTime(LONG_PAUSE);
    verifyAndChangeValue();
    assertThat(countRestarts()).isEqualTo(3);
  }

  @Test
  void waitsForAConfirmationAfterALongPauseBesideADeadNode() {
    holder.cutPower();
    restored.pause(LONG_PAUSE);
    cluster.waitUntil("the request for a confirmation", restored::isConfirmationRequired);
    cluster.getScheduler().advanceTime(OBSERVATION_PERIOD);
    assertThat(cluster.findLeader(1)).isEmpty();

    restored.confirmDisk();
    verifyAndChangeValue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsProcessThatWasReplacedDuringALongPause(boolean isClone) {
    for (SimulatedNode original : List.of(restored, outsider)) {
      original.pause(SNAPSHOT_AGE);
      SimulatedNode replacement =
          cluster.startDuplicate(
              original, isClone ? original.getDisk().copyBlocks() : original.createEmptyDisk());
      cluster.waitUntil("the admission", replacement::isRecovered);
      cluster.waitUntil("the first process to stop", original::isReplaced);
      cluster.getScheduler().advanceTime(OBSERVATION_PERIOD);
      assertThat(replacement.isRecovered()).isTrue();
    }
    assertThat(countRestarts()).isEqualTo(2);
  }

  /** The peers reconnect to the paused process before its address moves to the replacement. */
  @Test
  void admitsAReplacementWithinTheTimeoutOfAConnectionToThePausedProcess() {
    for (SimulatedNode original : List.of(restored, outsider)) {
      original.pause(SNAPSHOT_AGE);
      cluster.getScheduler().advanceTime(LONG_PAUSE);
      SimulatedNode replacement = cluster.startDuplicate(original, original.createEmptyDisk());
      cluster.getNetwork().withdrawAddress(original.getMachine());
      cluster.getScheduler().advanceTime(OBSERVATION_PERIOD);

      assertThat(replacement.isRecovered()).isTrue();
      cluster.waitUntil("the first process to stop", original::isReplaced);
    }
  }

  @Test
  void restartsNoPeerOfANodeWhoseClockJumpsDuringAPause() {
    cluster.getScheduler().advanceTime(OBSERVATION_PERIOD);
    restored.pause(SNAPSHOT_AGE);
    cluster.getScheduler().advanceTime(SNAPSHOT_AGE.minusMillis(1));
    restored.getLoops().forEach(loop -> loop.rewindMonotonicClock(SNAPSHOT_AGE.negated()));
    cluster.getScheduler().advanceTime(OBSERVATION_PERIOD);

    assertThat(countRestarts()).as("the restarts, of the paused node only").isEqualTo(1);
    holder.cutPower();
    verifyAndChangeValue();
  }

  @Test
  void restartsTwoNodesThatWereRestoredTogether() {
    Scheduler scheduler = new Scheduler(1, new Trace(null));
    SimulatedCluster twoZones =
        new SimulatedCluster(scheduler, ClusterConfiguration.DEFAULT.withSize(3, 1));
    List<SimulatedNode> restoredNodes = twoZones.getNodes().subList(0, 2);
    for (SimulatedNode node : restoredNodes) {
      twoZones.setZone(node, "restored");
      node.setNextProcessSeed(PROCESS_SEED + restoredNodes.indexOf(node));
    }
    twoZones.getNodes().forEach(SimulatedNode::start);
    twoZones.waitForResult(twoZones.initializeCluster());
    twoZones.waitUntilHealthy();
    scheduler.advanceTime(OBSERVATION_PERIOD);

    var loops = restoredNodes.stream().flatMap(node -> node.getLoops().stream()).toList();
    restoredNodes.forEach(node -> node.pause(SNAPSHOT_AGE));
    scheduler.advanceTime(SNAPSHOT_AGE.minusMillis(1));
    loops.forEach(loop -> loop.rewindMonotonicClock(SNAPSHOT_AGE.minusMillis(1)));
    scheduler.advanceTime(OBSERVATION_PERIOD);

    assertThat(scheduler.getTrace().getCount(RESTART_EVENT)).isEqualTo(2);
  }

  private void restoreAfterCommit(boolean isWitnessed, boolean isClockRestored) {
    FrameRule campaigns =
        holdMessages(RaftMessage.VoteRequest.class, Frame::source, outsider.getMachine());
    // The outsider loses its leaderships.
    outsider.getLoops().forEach(loop -> loop.pause(OBSERVATION_PERIOD.dividedBy(4)));
    cluster.getScheduler().advanceTime(OBSERVATION_PERIOD);

    long restoreNanos = cluster.getScheduler().getNowNanos() + SNAPSHOT_AGE.toNanos();
    restored.pause(SNAPSHOT_AGE);
    Partition isolation = isolateNode(restored, holder, outsider);
    cluster.getNetwork().resetConnections(restored.getMachine());
    SimulatedNode continuation =
        cluster.startDuplicate(
            restored,
            restored.getDisk().copyBlocks(),
            node -> node.setNextProcessSeed(PROCESS_SEED));
    if (!isWitnessed) {
      isolateNode(continuation, outsider);
    }
    cluster.waitUntil("the continuation to be admitted", continuation::isRecovered);
    FrameRule appends =
        holdMessages(RaftMessage.AppendRequest.class, Frame::target, outsider.getMachine());
    verifyAndChangeValue();

    holder.cutPower();
    continuation.loseMachine();
    appends.remove();
    campaigns.remove();
    cluster
        .getScheduler()
        .advanceTime(Duration.ofNanos(restoreNanos - cluster.getScheduler().getNowNanos() - 1));
    if (isClockRestored) {
      restored.getLoops().forEach(loop -> loop.rewindMonotonicClock(SNAPSHOT_AGE));
    }
    cluster.getNetwork().removePartition(isolation);
    cluster.getScheduler().advanceTime(OBSERVATION_PERIOD);
    holder.start();
    cluster.getScheduler().advanceTime(OBSERVATION_PERIOD);
    verifyAndChangeValue();
  }

  private long countRestarts() {
    return cluster.getScheduler().getTrace().getCount(RESTART_EVENT);
  }

  private FrameRule holdMessages(
      Class<? extends RaftMessage> type, Function<Frame, Machine> endpoint, Machine machine) {
    return cluster
        .getNetwork()
        .holdFrames(
            frame ->
                endpoint.apply(frame).equals(machine)
                    && frame.message() instanceof PeerFrame.RaftFrame raftFrame
                    && type.isInstance(raftFrame.message()));
  }

  private Partition isolateNode(SimulatedNode node, SimulatedNode... others) {
    Partition partition =
        new Partition(
            List.of(node.getMachine()),
            Stream.of(others).map(SimulatedNode::getMachine).toList(),
            true,
            true);
    cluster.getNetwork().addPartition(partition);
    return partition;
  }

  private void verifyAndChangeValue() {
    trackedValue.verifyAndChangeValue(
        cluster, cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT)));
  }
}
