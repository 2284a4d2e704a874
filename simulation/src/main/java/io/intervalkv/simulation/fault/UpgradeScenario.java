package io.intervalkv.simulation.fault;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.Release;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.simulation.check.UpgradeChecker;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.runtime.Draws;
import io.intervalkv.simulation.runtime.Releases;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.SimulationFailure;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Upgrades the nodes one by one, rolls them back, upgrades them again and finalizes, regardless of
 * other faults. In half of the runs, the operator also tries to finalize at random times.
 */
public final class UpgradeScenario {
  private static final List<Release> PASSES = List.of(Releases.NEW, Releases.OLD, Releases.NEW);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  /** The passes end before the faults do, so that those also strike the finalization. */
  private static final double PASSES_SHARE = 0.6;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final UpgradeChecker checker;
  private SimulatedClient operator;
  private boolean isFinalizationRequested;
  private boolean haveFaultsStopped;

  /** Must precede the start of the nodes. */
  public UpgradeScenario(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.random = scheduler.createRandom();
    this.checker = new UpgradeChecker(cluster);
    cluster.getNodes().forEach(node -> node.getMachine().installRelease(Releases.OLD));
    cluster.setReleaseSelector(() -> random.nextBoolean() ? Releases.OLD : Releases.NEW);
    this.operator = cluster.startClient();
  }

  /** Schedules the restarts and the finalization, for a cluster that has formed. */
  public void start(Duration faultDuration) {
    long passNanos = (long) (faultDuration.toNanos() * PASSES_SHARE / PASSES.size());
    for (int passIndex = 0; passIndex < PASSES.size(); passIndex++) {
      Release release = PASSES.get(passIndex);
      scheduler.schedule(passIndex * passNanos, () -> schedulePass(release, passNanos));
    }
    scheduler.schedule(
        random.nextBoolean() ? 0 : PASSES.size() * passNanos, this::finalizePeriodically);
  }

  /** Must follow the recovery from the faults. Completes the upgrade, and then tries a rollback. */
  public void finishUpgrade() {
    haveFaultsStopped = true;
    cluster.setReleaseSelector(() -> Releases.NEW);
    cluster.waitUntil("all shards to log the new format", checker::haveAllShardsLoggedNewFormat);
    long refusalCount = countRefusals();
    ClusterMap map = cluster.findLatestMap().orElseThrow();
    List<SimulatedNode> members =
        cluster.getNodes().stream()
            .filter(node -> node.isRunning() && node.findMember(map).isPresent())
            .toList();
    restartNode(Draws.drawElement(random, members), Releases.OLD);
    cluster.waitUntil("the refusal of a late rollback", () -> countRefusals() > refusalCount);
  }

  private long countRefusals() {
    return scheduler.getTrace().getCount("node.old_release_refused");
  }

  private void schedulePass(Release release, long passNanos) {
    List<SimulatedNode> nodes = cluster.getNodes();
    for (int index = 0; index < nodes.size(); index++) {
      SimulatedNode node = nodes.get(index);
      scheduler.schedule(index * passNanos / nodes.size(), () -> restartNode(node, release));
    }
  }

  /** A node that a fault has stopped gets the release at its next start. */
  private void restartNode(SimulatedNode node, Release release) {
    node.getMachine().installRelease(release);
    if (node.isRunning() && !node.isRunningRelease(release)) {
      String event = release.equals(Releases.OLD) ? "node.rolled_back" : "node.upgraded";
      scheduler.getTrace().recordEvent(event, node.getMachine());
      node.kill();
      node.start();
    }
  }

  private void finalizePeriodically() {
    if (checker.isNewFormatActive()) {
      String event = haveFaultsStopped ? "upgrade.finalized" : "upgrade.finalized_under_faults";
      scheduler.getTrace().recordEvent(event, operator.getMachine());
      return;
    }
    if (!isFinalizationRequested && countRefusals() > 0) {
      throw new SimulationFailure("the old release was refused before any finalization");
    }
    ClusterMap map = cluster.findLatestMap().orElseThrow();
    if (haveFaultsStopped) {
      removeObstacles(map);
    }
    isFinalizationRequested = true;
    sendRequest(map, new Request.FinalizeUpgrade(Releases.NEW.formats().maxVersion()));
    scheduler.schedule(random.nextLong(2 * RETRY_INTERVAL.toNanos()), this::finalizePeriodically);
  }

  /** Does what a refusal asks for: upgrades the remaining nodes, and removes the lost ones. */
  private void removeObstacles(ClusterMap map) {
    for (SimulatedNode node : cluster.getNodes()) {
      restartNode(node, Releases.NEW);
      node.findMember(map)
          .filter(node::isMemberLost)
          .ifPresent(
              member ->
                  sendRequest(map, new Request.SetNodeState(member.nodeId(), NodeState.REMOVING)));
    }
  }

  private void sendRequest(ClusterMap map, Request.MembershipRequest request) {
    if (!operator.isRunning()) {
      operator = cluster.startClient();
    }
    var _ = operator.sendMembershipRequest(map, request, REQUEST_TIMEOUT);
  }
}
