package io.intervalkv.server.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.server.formation.Placement;
import io.intervalkv.transport.routing.ShardRouter;
import io.intervalkv.transport.testing.ManualEventLoop;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimeReferenceTest implements TimeReference.LeaseLog {
  private static final long ORIGIN_MICROS = 1_800_000_000_000_000L;
  private static final long STALL_MICROS = 60_000;
  private static final long OLD_EPOCH = 7;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ClusterMap map =
      Placement.createMap(1, List.of(new NodeInfo(1, new NodeAddress("host", 1), "zone", 1)), 1, 1);
  private long rawMicros;
  private int readCountUntilStall = -1;
  private final ClusterClock clock = new ClusterClock(this::readRawNanos);
  private final LeaseRecord leases = LeaseRecord.createForGrant(OLD_EPOCH, 0, clock);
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
