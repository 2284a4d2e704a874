package io.intervalkv.cli.monitoring;

import io.intervalkv.server.metrics.LatencyHistogram;
import io.intervalkv.transport.tls.TlsDirectory;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The metrics of one scrape. Adds the prefix {@code intervalkv_} to each name. */
final class MetricList {
  private static final String PREFIX = "intervalkv_";

  private final List<MetricSnapshot> metrics = new ArrayList<>();

  void addGauge(String name, String help, double value) {
    addGauges(name, help, Map.of(Labels.EMPTY, value));
  }

  void addGauges(String name, String help, Map<Labels, ? extends Number> values) {
    GaugeSnapshot.Builder builder = GaugeSnapshot.builder().name(PREFIX + name).help(help);
    values.forEach(
        (labels, value) ->
            builder.dataPoint(
                GaugeSnapshot.GaugeDataPointSnapshot.builder()
                    .labels(labels)
                    .value(value.doubleValue())
                    .build()));
    metrics.add(builder.build());
  }

  /** The exposition format appends {@code _total} to {@code name}. */
  void addCounters(String name, String help, Map<Labels, ? extends Number> values) {
    CounterSnapshot.Builder builder = CounterSnapshot.builder().name(PREFIX + name).help(help);
    values.forEach(
        (labels, value) ->
            builder.dataPoint(
                CounterSnapshot.CounterDataPointSnapshot.builder()
                    .labels(labels)
                    .value(value.doubleValue())
                    .build()));
    metrics.add(builder.build());
  }

  void addHistogram(String name, String help, LatencyHistogram histogram) {
    metrics.add(
        HistogramSnapshot.builder()
            .name(PREFIX + name)
            .help(help)
            .dataPoint(
                HistogramSnapshot.HistogramDataPointSnapshot.builder()
                    .classicHistogramBuckets(
                        ClassicHistogramBuckets.of(
                            LatencyHistogram.getBoundSeconds(), histogram.getCounts()))
                    .sum(histogram.getSumSeconds())
                    .build())
            .build());
  }

  void addCertificateExpiry(@Nullable TlsDirectory tls) {
    if (tls != null) {
      addGauge(
          "certificate_expiry_timestamp_seconds",
          "Earliest expiry of the process's certificate, its intermediates and its authority.",
          (double) tls.loadCredentials().getIdentity().getExpiry().getEpochSecond());
    }
  }

  MetricSnapshots createSnapshots() {
    return new MetricSnapshots(metrics);
  }
}
