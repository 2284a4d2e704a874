package io.intervalkv.server.time;

import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Defines the cluster time during one term of the metadata shard's leader, and passes it to the
 * local {@link ClusterClock}.
 *
 * <p>The time runs on the raw clock, and is steered slowly towards the median wall clock of the
 * shard's hosts. Each lease is a committed entry, so a later leader knows when all have expired.
 * Until then, no lower bound may pass their upper bounds. A new leader with a lease therefore
 * continues within its own interval, and nodes notice nothing. So does one whose bound of the last
 * epoch is in holdover. Any other start is a step, which waits for that expiry, so every node knows
 * beforehand that it is not synchronized. A leader without any upper bound starts above a {@link
 * VersionSurvey}. It cannot ask a node that is cut off, so it also starts above the time that the
 * wall clocks and their logged offset imply.
 *
 * <p>A deposed reference publishes samples until its lease ends, and its time drifts apart from its
 * successor's. The successor's bounds cover that drift until a renewal is overdue, and the deposed
 * one's bounds from then on.
 */
public final class TimeReference {
  /** The log of the metadata shard. */
  public interface LeaseLog {
    ClusterMap getClusterMap();

    /** Describes all committed grants. */
    LeaseRecord getLeaseRecord();

    /** Logs a grant. Its commit is reported to {@link #handleCommit}. */
    void proposeGrant(long epoch, long wallLeadMicros);

    /** Reports that the time may pass upper bounds that are in holdover. */
    default void recordStep() {}
  }

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long RENEWAL_INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(1);

  /** A renewal is overdue this long after the proposal of the last committed grant. */
  private static final long RENEWAL_TIMEOUT_MICROS =
      RENEWAL_INTERVAL_MICROS + TimeUnit.MILLISECONDS.toMicros(100);

  /** Steering takes 200 ppm of the permitted drift. The rest is for two oscillators. */
  private static final int STEERING_DIVISOR = 5000;

  /** The time steps forward if it has been this far behind the wall clocks for the step delay. */
  private static final long MAX_LAG_MICROS = TimeUnit.SECONDS.toMicros(1);

  /** A step cannot be undone, so a brief error of the wall clocks must not cause one. */
  private static final long STEP_DELAY_MICROS = TimeUnit.SECONDS.toMicros(30);

  /** For this long, a start waits for the wall clocks of all hosts, and not only of a majority. */
  private static final long REPORT_TIMEOUT_MICROS = TimeUnit.MILLISECONDS.toMicros(500);

  /** Limits the step that a correction of the wall clocks during an outage causes. */
  private static final long MAX_ESTIMATE_LEAD_MICROS = TimeUnit.MINUTES.toMicros(1);

  /**
   * The higher bits of an epoch's id are its first cluster time, so later epochs compare higher.
   */
  private static final int EPOCH_RANDOM_BITS = 12;

  /** A period without a step of the cluster time. */
  private static final class Epoch {
    final long id;

    /**
     * The uncertainty at the takeover. Earlier leases last until the raw time of the next field.
     */
    final long inheritedUncertaintyMicros;

    final long inheritedExpiryMicros;

    /** The cluster time minus the raw time. */
    long offsetMicros;

    long leaseEndMicros = Long.MIN_VALUE;

    /** The offset at which the cluster time equals the median wall clock. */
    long targetOffsetMicros;

    /** The raw time of the last call of {@link #advanceTime}. */
    long steerMicros;

    Epoch(
        long id,
        long offsetMicros,
        long inheritedUncertaintyMicros,
        long inheritedExpiryMicros,
        long nowMicros) {
      this.targetOffsetMicros = offsetMicros;
      this.steerMicros = nowMicros;
      this.id = id;
      this.offsetMicros = offsetMicros;
      this.inheritedUncertaintyMicros = inheritedUncertaintyMicros;
      this.inheritedExpiryMicros = inheritedExpiryMicros;
    }

    /**
     * The inherited uncertainty ends with a grant that was proposed after the earlier leases. Until
     * that commits, a leader of a later term can still continue from one of them.
     */
    long getUncertaintyMicros() {
      return leaseEndMicros < inheritedExpiryMicros + ClusterClock.LEASE_MICROS
          ? inheritedUncertaintyMicros
          : 0;
    }

    /** Returns the cluster time. Steering precedes each sample, so no two samples show a jump. */
    long advanceTime(long nowMicros) {
      long maxChangeMicros = (nowMicros - steerMicros) / STEERING_DIVISOR;
      steerMicros = nowMicros;
      offsetMicros +=
          Math.clamp(targetOffsetMicros - offsetMicros, -maxChangeMicros, maxChangeMicros);
      return nowMicros + offsetMicros;
    }
  }

  private record Grant(Epoch epoch, long proposalMicros) {}

  private final EventLoop loop;
  private final ClusterClock clock;
  private final HostReports reports;
  private final ShardRequester requester;
  private final LeaseLog log;
  private final long startMicros;
  private @Nullable Epoch epoch;
  private @Nullable Grant pendingGrant;
  private @Nullable VersionSurvey survey;
  private long tickMicros;
  private long wallOffsetMicros;

  /** The last raw time at which the cluster time was not far behind the wall clocks. */
  private long noLagMicros;

  private boolean isStepPending;

  /**
   * @param loop must cancel its timers at the end of the term
   */
  public TimeReference(
      EventLoop loop,
      ClusterClock clock,
      HostReports reports,
      ShardRequester requester,
      LeaseLog log) {
    this.loop = loop;
    this.clock = clock;
    this.reports = reports;
    this.requester = requester;
    this.log = log;
    this.startMicros = clock.getRawMicros();
    this.tickMicros = startMicros;
  }

  public void start() {
    loop.schedule(0, this::tick);
  }

  /** Reports the commit of the last proposed grant. */
  public void handleCommit() {
    if (pendingGrant != null) {
      Epoch granted = pendingGrant.epoch();
      long uncertaintyMicros = granted.getUncertaintyMicros();
      granted.leaseEndMicros = pendingGrant.proposalMicros() + ClusterClock.LEASE_MICROS;
      if (uncertaintyMicros - granted.getUncertaintyMicros() > ClusterClock.MAX_NARROWING_MICROS) {
        log.recordStep();
      }
      pendingGrant = null;
      publishSample();
    }
  }

  private void tick() {
    loop.schedule(TICK_NANOS, this::tick);
    long nowMicros = clock.getRawMicros();
    long elapsedMicros = nowMicros - tickMicros;
    tickMicros = nowMicros;
    if (elapsedMicros > Limits.MAX_CLOCK_JUMP_MICROS) {
      // The raw clock may have jumped.
      epoch = null;
      survey = null;
    }
    List<HostReports.Report> hostReports =
        reports.listRecentReports(log.getClusterMap(), nowMicros);
    if (epoch != null) {
      followWallClocks(epoch, hostReports, nowMicros);
    }
    if (epoch == null && pendingGrant == null) {
      epoch = tryStartEpoch(hostReports, nowMicros);
      noLagMicros = nowMicros;
    }
    if (epoch != null
        && pendingGrant == null
        && nowMicros + ClusterClock.LEASE_MICROS - RENEWAL_INTERVAL_MICROS
            >= epoch.leaseEndMicros) {
      pendingGrant = new Grant(epoch, nowMicros);
      log.proposeGrant(epoch.id, Math.max(0, -wallOffsetMicros));
    }
    publishSample();
  }

  private void followWallClocks(
      Epoch current, List<HostReports.Report> hostReports, long nowMicros) {
    long clusterMicros = nowMicros + current.offsetMicros;
    if (hasMajority(hostReports)) {
      wallOffsetMicros = computeMedianWallClock(hostReports, nowMicros) - clusterMicros;
      current.targetOffsetMicros = current.offsetMicros + wallOffsetMicros;
    }
    if (wallOffsetMicros <= MAX_LAG_MICROS || !hasMajority(hostReports)) {
      noLagMicros = nowMicros;
    }
    if (nowMicros - noLagMicros > STEP_DELAY_MICROS) {
      isStepPending = true;
      epoch = null;
    }
  }

  private @Nullable Epoch tryStartEpoch(List<HostReports.Report> hostReports, long nowMicros) {
    TimeSample own = clock.createSample();
    LeaseRecord leases = log.getLeaseRecord();
    // If the raw clock has jumped, it does not show how long ago the last grant was.
    long expiryMicros =
        Math.max(leases.expiryMicros(), clock.getResumeMicros() + LeaseRecord.MAX_LEASE_MICROS);
    boolean isLeased = own.leaseMicros() > 0;
    // An earlier epoch may have ended with a step.
    boolean isInHoldover =
        own.latestMicros() > 0 && own.epoch() == leases.epoch() && clock.getHoldoverMicros() > 0;
    if ((isLeased || isInHoldover) && !isStepPending) {
      long driftMicros =
          computeMaxDriftMicros(
              computeOverdueMicros(Math.max(expiryMicros, nowMicros)) - nowMicros);
      if (!isLeased) {
        // The other nodes are in holdover too, and need a sample before these bounds narrow.
        expiryMicros = Math.max(expiryMicros, nowMicros + ClusterClock.LEASE_MICROS);
      }
      wallOffsetMicros = own.wallOffsetMicros();
      // The thread can stall between two clock reads, so each bound uses the read on its safe side.
      long upperOffsetMicros = own.latestMicros() + driftMicros - nowMicros;
      long lowerOffsetMicros = own.earliestMicros() - driftMicros - clock.getRawMicros();
      return createEpoch(upperOffsetMicros, upperOffsetMicros - lowerOffsetMicros, expiryMicros);
    }
    boolean isFirstEpoch = leases.epoch() == 0;
    boolean hasAllReports =
        hostReports.size() + 1 == TimeSources.listHostIds(log.getClusterMap()).size();
    boolean isReportWaitOver = nowMicros - startMicros > REPORT_TIMEOUT_MICROS;
    boolean hasWallClock = hasAllReports || (isReportWaitOver && hasMajority(hostReports));
    long wallMicros = hasWallClock ? computeMedianWallClock(hostReports, nowMicros) : 0;
    boolean haveAllRestarted = haveAllNodesRestarted(own, hostReports);
    long boundMicros = findUpperBound(own, hostReports, nowMicros);
    // A cluster of 0.2.0 has logged times without any epoch.
    boolean isNewCluster = isFirstEpoch && own.earliestMicros() == 0;
    long latestMicros =
        boundMicros > 0
            ? boundMicros
            : isNewCluster ? 1 : estimateUpperBound(own, wallMicros, haveAllRestarted);
    // Without wall clocks, an earlier time continues, and a later step corrects it if necessary.
    if (latestMicros == 0
        || (!hasWallClock && (isFirstEpoch || !isReportWaitOver))
        || (nowMicros < expiryMicros && !haveAllRestarted)) {
      return null;
    }
    long clusterMicros = Math.max(own.earliestMicros(), latestMicros);
    if (boundMicros == 0 && own.isCurrent()) {
      // The lower bound may have risen since the survey, and is then higher on its source node.
      clusterMicros = Math.max(clusterMicros, own.earliestMicros() + VersionSurvey.MARGIN_MICROS);
    }
    if (isStepPending || boundMicros == 0) {
      clusterMicros = Math.max(clusterMicros, wallMicros);
    }
    isStepPending = false;
    log.recordStep();
    wallOffsetMicros =
        hasWallClock ? wallMicros - clusterMicros : -Math.max(0, leases.wallLeadMicros());
    return createEpoch(clusterMicros - nowMicros, 0, Long.MIN_VALUE);
  }

  /**
   * Returns the upper bound that any host has of the last epoch, or 0. It holds also after its
   * lease, until this leader makes a step.
   */
  private long findUpperBound(
      TimeSample own, List<HostReports.Report> hostReports, long nowMicros) {
    long lastEpoch = log.getLeaseRecord().epoch();
    if (own.latestMicros() > 0 && own.epoch() == lastEpoch) {
      return own.latestMicros();
    }
    return hostReports.stream()
        .map(HostReports.Report::frame)
        .filter(frame -> frame.sample().latestMicros() > 0 && frame.sample().epoch() == lastEpoch)
        .map(frame -> new TimeBound(frame.sample().latestMicros() + 1, frame.queryMicros()))
        .mapToLong(bound -> bound.extendAsUpper(nowMicros))
        .filter(micros -> micros >= own.earliestMicros())
        .min()
        .orElse(0);
  }

  /**
   * Returns an upper bound of the cluster time, or 0 while there is none. The estimate from the
   * wall clocks covers the nodes that are cut off. It also replaces the answers of silent shards,
   * unless a known time shows that the wall clocks have stepped back.
   *
   * @param wallMicros the median wall clock, or 0
   */
  private long estimateUpperBound(TimeSample own, long wallMicros, boolean haveAllRestarted) {
    long nowNanos = loop.getMonotonicNanos();
    if (survey == null) {
      survey = new VersionSurvey(clock, requester, log.getClusterMap(), nowNanos);
    }
    long surveyMicros = survey.pollLatestMicros(nowNanos);
    long leadMicros = log.getLeaseRecord().wallLeadMicros();
    if (surveyMicros == 0
        || wallMicros == 0
        || leadMicros == LeaseRecord.UNKNOWN_LEAD
        || (haveAllRestarted && survey.isComplete())) {
      return survey.isComplete() ? surveyMicros : 0;
    }
    long estimateMicros =
        wallMicros + leadMicros + (haveAllRestarted ? 0 : VersionSurvey.MARGIN_MICROS);
    long minMicros = Math.max(own.earliestMicros(), surveyMicros - VersionSurvey.MARGIN_MICROS);
    long maxMicros = Math.max(wallMicros, surveyMicros) + MAX_ESTIMATE_LEAD_MICROS;
    // The lower bound of a node that has kept running since a lease depends on no wall clock.
    boolean isPlausible =
        own.epoch() != 0 || (minMicros <= estimateMicros && estimateMicros <= maxMicros);
    return isPlausible || survey.isComplete()
        ? Math.clamp(estimateMicros, surveyMicros, maxMicros)
        : 0;
  }

  private Epoch createEpoch(long offsetMicros, long uncertaintyMicros, long inheritedExpiryMicros) {
    survey = null;
    long nowMicros = clock.getRawMicros();
    long startMillis = Math.max(1, TimeUnit.MICROSECONDS.toMillis(nowMicros + offsetMicros));
    return new Epoch(
        (startMillis << EPOCH_RANDOM_BITS) + loop.getRandom().nextLong(1L << EPOCH_RANDOM_BITS),
        offsetMicros,
        uncertaintyMicros,
        inheritedExpiryMicros,
        nowMicros);
  }

  /** Returns whether each node of the cluster has lost its lease, so that none must expire. */
  private boolean haveAllNodesRestarted(TimeSample own, List<HostReports.Report> hostReports) {
    return own.epoch() == 0
        && hostReports.size() + 1 == log.getClusterMap().getNodes().size()
        && hostReports.stream()
            .map(HostReports.Report::frame)
            .allMatch(frame -> frame.queryMicros() >= startMicros && frame.sample().epoch() == 0);
  }

  private boolean hasMajority(List<HostReports.Report> hostReports) {
    return 2 * (hostReports.size() + 1) > log.getClusterMap().getMetadataShard().replicas().size();
  }

  /** Returns the lower median, because a forward step cannot be undone. */
  private long computeMedianWallClock(List<HostReports.Report> hostReports, long nowMicros) {
    long[] wallClocksMicros =
        LongStream.concat(
                LongStream.of(loop.getWallClockMicros()),
                hostReports.stream().mapToLong(report -> report.extendWallClock(nowMicros)))
            .sorted()
            .toArray();
    return Math.max(1, wallClocksMicros[(wallClocksMicros.length - 1) / 2]);
  }

  /** Returns the raw time from which the renewal of a lease is overdue. */
  private static long computeOverdueMicros(long leaseEndMicros) {
    return leaseEndMicros - ClusterClock.LEASE_MICROS + RENEWAL_TIMEOUT_MICROS;
  }

  /**
   * Returns how far the times of two references can drift apart in {@code elapsedMicros}, or 0 if
   * that is negative. Both steer, and the drift of a {@link TimeBound} covers only one of them.
   */
  private static long computeMaxDriftMicros(long elapsedMicros) {
    long micros = Math.max(0, elapsedMicros);
    return Math.ceilDiv(micros, TimeBound.DRIFT_DIVISOR) + Math.ceilDiv(micros, STEERING_DIVISOR);
  }

  private void publishSample() {
    long nowMicros = clock.getRawMicros();
    if (epoch == null) {
      return;
    }
    long clusterMicros = epoch.advanceTime(nowMicros);
    // The addend covers the truncation of raw times to microseconds.
    if (clock.isDisproved(
        new TimeReading(clusterMicros + 1, nowMicros, /* isSynchronized= */ true))) {
      // This raw clock may have stopped. The time then continues within the bounds of another host,
      // as after a failover. If no host has a lease above the lower bound, it steps forward.
      epoch = null;
      return;
    }
    if (nowMicros >= epoch.leaseEndMicros) {
      return;
    }
    long driftMicros =
        computeMaxDriftMicros(nowMicros - computeOverdueMicros(epoch.leaseEndMicros));
    clock.addSample(
        new TimeSample(
            clusterMicros - epoch.getUncertaintyMicros() - driftMicros - 1,
            clusterMicros + driftMicros,
            epoch.id,
            epoch.leaseEndMicros - nowMicros,
            wallOffsetMicros,
            /* isCurrent= */ true),
        nowMicros);
  }
}
