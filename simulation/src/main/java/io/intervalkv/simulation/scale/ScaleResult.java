package io.intervalkv.simulation.scale;

import java.util.Locale;
import java.util.LongSummaryStatistics;

/**
 * The background traffic of one simulated cluster, in packets that a node sends or receives.
 *
 * @param formationPackets in total, until all shards serve
 * @param activePackets per second while clients run transactions: heartbeats and watermark reports
 * @param idlePackets per second while clients are connected but idle: all packets
 * @param watermarkLagSeconds by how much the resolved watermark trails the prepare horizon at most
 */
public record ScaleResult(
    int nodeCount,
    int shardCount,
    int clientCount,
    double formationSeconds,
    PerNode formationPackets,
    PerNode activePackets,
    PerNode idlePackets,
    double watermarkLagSeconds) {
  public static final String HEADER =
      """
      Packets that a node sends or receives, as mean / busiest node:
      nodes  shards  clients  formation s  formation total    active per s      idle per s  watermark lag s""";

  /** A figure of the average node and of the busiest one. */
  public record PerNode(double mean, double max) {
    static PerNode divideCounts(LongSummaryStatistics counts, long divisor) {
      return new PerNode(counts.getAverage() / divisor, (double) counts.getMax() / divisor);
    }

    private String formatCell() {
      return String.format(Locale.ROOT, "%.0f / %.0f", mean, max);
    }
  }

  /** Returns the row of this result below {@link #HEADER}. */
  public String formatRow() {
    return String.format(
        Locale.ROOT,
        "%5d %7d %8d %12.1f %16s %15s %15s %16.1f",
        nodeCount,
        shardCount,
        clientCount,
        formationSeconds,
        formationPackets.formatCell(),
        activePackets.formatCell(),
        idlePackets.formatCell(),
        watermarkLagSeconds);
  }
}
