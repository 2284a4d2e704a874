package io.intervalkv.server.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.server.formation.Placement;
import io.intervalkv.transport.routing.ShardRequester;
import io.intervalkv.transport.routing.ShardRouter;
import io.intervalkv.transport.testing.ManualEventLoop;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimeReferenceTest implements TimeReference.LeaseLog {
  private static final long ORIGIN_MICROS = 1_800_000_000_000_000L;
  private static final long STALL_MICROS = 60_000;
  private static final long OLD_EPOCH = 7;
  private static final long SHARD_VERSION = ORIGIN_MICROS + 5_000_000;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ClusterMap map =
      Placement.createMap(1, List.of(new NodeInfo(1, new NodeAddress("host", 1), "zone", 1)), 1, 1);
  private long rawMicros;
  private int readCountUntilStall = -1;
  private final ClusterClock clock = new ClusterClock(this::readRawNanos);
  private LeaseRecord leases = LeaseRecord.createForGrant(OLD_EPOCH, 0, clock);
  private int grantCount;

  /** The other nodes hold exact upper bounds of the old epoch, which no lower bound may pass. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void takesOverWithinItsBoundsIfTheThreadStallsBeforeAnyClockRead(int readCount) {
    loop.setWallClockMicros(ORIGIN_MICROS);
    clock.addSample(
        new TimeSample(
            ORIGIN_MICROS - 100,
            ORIGIN_MICROS + 100,
            OLD_EPOCH,
            ClusterClock.LEASE_MICROS,
            0,
            true),
        0);
    ShardRouter router =
        new ShardRouter(
            loop,
            (_, _, _) -> {
              throw new AssertionError("a takeover needs no request");
            },
            map,
            Endpoints.createEndpoint(1, 0));
    TimeReference reference = new TimeReference(loop, clock, new HostReports(), router, this);
    readCountUntilStall = readCount;

    reference.start();
    loop.advanceMillis(1);
    rawMicros += 1000;
    reference.handleCommit();

    assertThat(grantCount).isOne();
    assertThat(clock.createSample().epoch()).isNotEqualTo(OLD_EPOCH);
    readCountUntilStall = -1;
    assertThat(ORIGIN_MICROS + rawMicros)
        .isBetween(clock.getEarliestMicros(), clock.getLatestMicros());
  }

  /** A leader of a later term may continue from an old lease until a later grant has committed. */
  @Test
  void keepsItsInheritedUncertaintyUntilAGrantAfterTheOldLeasesCommits() {
    loop.setWallClockMicros(ORIGIN_MICROS);
    clock.addSample(
        new TimeSample(
            ORIGIN_MICROS, ORIGIN_MICROS + 100_000, OLD_EPOCH, ClusterClock.LEASE_MICROS, 0, true),
        0);
    TimeReference reference = startReference();
    for (int second = 0; second < 4; second++) {
      advanceMillis(second == 0 ? 1 : 1000);
      reference.handleCommit();
    }

    advanceMillis(2000);

    assertThat(clock.getLatestMicros()).isPositive();
    assertThat(clock.getEarliestMicros()).isLessThanOrEqualTo(ORIGIN_MICROS + rawMicros);
    reference.handleCommit();
    advanceMillis(100);
    reference.handleCommit();
    assertThat(clock.getUncertaintyMicros()).isBetween(1L, 1000L);
  }

  /** The last epoch may have begun with a step, which a bound of an earlier one does not cover. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesFromABoundInHoldoverOnlyIfItIsOfTheLastEpoch(boolean isLastEpoch) {
    loop.setWallClockMicros(ORIGIN_MICROS);
    long epoch = isLastEpoch ? OLD_EPOCH : OLD_EPOCH - 1;
    clock.addSample(new TimeSample(ORIGIN_MICROS, ORIGIN_MICROS + 100, epoch, 0, 0, true), 0);
    TimeReference reference = startReference();

    advanceMillis(100);
    reference.handleCommit();

    assertThat(clock.getLatestMicros() > 0).isEqualTo(isLastEpoch);
    assertThat(clock.getEarliestMicros()).isLessThanOrEqualTo(ORIGIN_MICROS + rawMicros);
  }

  /** The sample is older than its sender's lower bound by the delay of the message. */
  @Test
  void startsAboveAPeerWhoseLowerBoundHasRisenSinceTheSurvey() {
    loop.setWallClockMicros(ORIGIN_MICROS);
    TimeReference reference = startReference();
    advanceMillis(20);
    long peerOffsetMicros = SHARD_VERSION + 20_000_000;
    long delayMicros = 10_000;
    clock.addSample(
        new TimeSample(peerOffsetMicros + rawMicros - delayMicros, 0, 0, 0, 0, true), rawMicros);

    advanceMillis(100);
    reference.handleCommit();

    assertThat(clock.getLatestMicros()).isGreaterThan(peerOffsetMicros + rawMicros);
  }

  /** Release 0.2.0 has logged no grant, and a shard's commits may be ahead of the wall clocks. */
  @Test
  void startsTheFirstEpochOfAnOldClusterAboveItsShards() {
    leases = LeaseRecord.NONE;
    loop.setWallClockMicros(ORIGIN_MICROS);
    clock.observeLoggedTime(ORIGIN_MICROS);
    TimeReference reference = startReference();

    advanceMillis(200);
    reference.handleCommit();

    assertThat(clock.getEarliestMicros()).isGreaterThan(SHARD_VERSION);
  }

  /**
   * The deposed reference publishes samples until its lease ends. The oscillators and the wall
   * clocks of the two nodes err in opposite directions.
   */
  @ParameterizedTest
  @CsvSource({"1, 0", "-1, 0", "1, 900", "-1, 900", "1, 2500", "-1, 2500"})
  void crossesNoBoundOfADeposedReference(int errorSign, int takeoverDelayMillis) {
    ManualEventLoop deposedLoop = new ManualEventLoop();
    ClusterClock deposedClock = createDriftingClock(150 * errorSign);
    ClusterClock successorClock = createDriftingClock(-150 * errorSign);
    deposedClock.addSample(
        new TimeSample(ORIGIN_MICROS, ORIGIN_MICROS, OLD_EPOCH, ClusterClock.LEASE_MICROS, 0, true),
        0);
    Runnable advanceOneMilli =
        () -> {
          deposedLoop.setWallClockMicros(ORIGIN_MICROS + rawMicros + 500_000L * errorSign);
          loop.setWallClockMicros(ORIGIN_MICROS + rawMicros - 500_000L * errorSign);
          advanceMillis(1);
          deposedLoop.advanceMillis(1);
          successorClock.getRawMicros();
        };
    TimeReference deposed = startReference(deposedLoop, deposedClock);
    // Its own inherited uncertainty has ended by the seventh grant.
    while (grantCount < 7) {
      advanceOneMilli.run();
      deposed.handleCommit();
    }
    leases = LeaseRecord.createForGrant(OLD_EPOCH, 0, successorClock);
    IntStream.range(0, takeoverDelayMillis).forEach(_ -> advanceOneMilli.run());
    successorClock.addSample(deposedClock.createSample(), successorClock.getRawMicros());

    TimeReference successor = startReference(loop, successorClock);

    for (int millis = 0; millis < 10_000; millis++) {
      advanceOneMilli.run();
      successor.handleCommit();
      assertThat(successorClock.getLatestMicros())
          .isGreaterThanOrEqualTo(deposedClock.getEarliestMicros());
      assertThat(deposedClock.readTime().versionMicros())
          .isGreaterThanOrEqualTo(successorClock.getEarliestMicros());
    }
    assertThat(successorClock.getUncertaintyMicros()).isBetween(1L, 100L);
  }

  private ClusterClock createDriftingClock(int driftPpm) {
    return new ClusterClock(() -> rawMicros * 1000 + rawMicros * driftPpm / 1000);
  }

  private TimeReference startReference() {
    return startReference(loop, clock);
  }

  /** Its only shard has {@link #SHARD_VERSION}. */
  private TimeReference startReference(ManualEventLoop nodeLoop, ClusterClock nodeClock) {
    ShardRequester requester =
        new ShardRequester() {
          @Override
          public ClusterMap getClusterMap() {
            throw new AssertionError("a reference uses the map of its log");
          }

          @Override
          public void sendRequest(
              int shardId, Request request, long deadlineNanos, ReplyHandler handler) {
            nodeLoop.execute(() -> handler.handleReply(new Reply.VersionReply(SHARD_VERSION)));
          }

          @Override
          public void relayRequest(
              RequestFrame frame, int leaderEndpoint, long deadlineNanos, ReplyHandler handler) {
            throw new AssertionError("a reference relays nothing");
          }

          @Override
          public void sendOneWay(int shardId, Request request) {
            throw new AssertionError("a reference sends only queries");
          }
        };
    TimeReference reference =
        new TimeReference(nodeLoop, nodeClock, new HostReports(), requester, this);
    reference.start();
    return reference;
  }

  private void advanceMillis(int millis) {
    for (int index = 0; index < millis; index++) {
      rawMicros += 1000;
      loop.advanceMillis(1);
    }
  }

  private long readRawNanos() {
    if (readCountUntilStall-- == 0) {
      rawMicros += STALL_MICROS;
    }
    return rawMicros * 1000;
  }

  @Override
  public ClusterMap getClusterMap() {
    return map;
  }

  @Override
  public LeaseRecord getLeaseRecord() {
    return leases;
  }

  @Override
  public void proposeGrant(long epoch, long wallLeadMicros) {
    grantCount++;
  }
}
