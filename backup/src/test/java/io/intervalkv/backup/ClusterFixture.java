package io.intervalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.client.EnumerationPage;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.Value;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.FormatState;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.testkit.EmbeddedCluster;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;

/** An empty cluster for each test of restores and imports. All rows are counters. */
abstract class ClusterFixture {
  static final Duration TIMEOUT = Duration.ofMinutes(2);
  static final TransferSettings STARTING =
      new TransferSettings(4, 1e9, 1e9, false, TIMEOUT, _ -> {});
  static final TransferSettings RESUMING =
      new TransferSettings(4, 1e9, 1e9, true, TIMEOUT, _ -> {});

  @AutoClose final EmbeddedCluster cluster = EmbeddedCluster.start(1, 3);
  @AutoClose final Database database = cluster.connect();
  @TempDir Path directory;

  static void writeCounters(Database session, Map<Key, Long> counters) {
    session.runTransaction(
        transaction -> {
          counters.forEach((key, value) -> transaction.restoreRow(key, new Value.Counter(value)));
          return true;
        });
  }

  static SegmentNames readNames(ObjectStore store) throws IOException {
    return Manifest.readManifest(store).getSegmentNames();
  }

  void deleteRow(Key key) {
    database.runTransaction(
        transaction -> {
          transaction.delete(key);
          return true;
        });
  }

  Map<Key, Long> readCounters() {
    return readRows(database, row -> row.counter().orElseThrow());
  }

  static Map<Key, Long> readVersions(Database session) {
    return readRows(session, VersionedValue::writeVersion);
  }

  void assertNoProgressRows() {
    assertThat(database.beginSnapshotTransaction().scan(WriteJob.createQuery("position/")).rows())
        .isEmpty();
    assertThat(WriteJob.listJobs(database.beginSnapshotTransaction())).isEmpty();
  }

  /** Runs {@code call} twice at once. A run may fail only because of the other. */
  static void runConcurrently(Callable<TransferResult> call) throws InterruptedException {
    try (ExecutorService executor = Executors.newFixedThreadPool(2)) {
      for (Future<TransferResult> run : executor.invokeAll(List.of(call, call))) {
        if (run.state() == Future.State.FAILED) {
          assertThat(run.exceptionNow()).hasMessageContaining("another process");
        }
      }
    }
  }

  /** Returns a view of {@code session} that calls {@code hook} before each transaction. */
  static Database interceptTransactions(Database session, Runnable hook) {
    return createProxy(
        Database.class,
        (method, arguments) -> {
          if (method.getName().startsWith("runTransaction")) {
            hook.run();
          }
          return method.invoke(session, arguments);
        });
  }

  interface CallInterceptor {
    Object interceptCall(Method method, Object[] arguments) throws ReflectiveOperationException;
  }

  /** The proxy throws the exceptions of the methods that {@code interceptor} invokes. */
  static <T> T createProxy(Class<T> type, CallInterceptor interceptor) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              try {
                return interceptor.interceptCall(method, arguments);
              } catch (InvocationTargetException exception) {
                throw Objects.requireNonNull(exception.getCause());
              }
            }));
  }

  private static Map<Key, Long> readRows(Database session, Function<VersionedValue, Long> getter) {
    Map<Key, Long> rows = new HashMap<>();
    try (PinnedSnapshot snapshot = session.pinSnapshot(TIMEOUT)) {
      for (EnumerationCursor firstCursor : snapshot.createCursorsForAllNamespaces()) {
        for (Optional<EnumerationCursor> cursor = Optional.of(firstCursor); cursor.isPresent(); ) {
          EnumerationPage page = snapshot.readPage(cursor.get());
          page.rows().stream()
              .filter(row -> !WriteJob.isJobKey(row.key()))
              .forEach(row -> rows.put(row.key(), getter.apply(row)));
          cursor = page.nextCursor();
        }
      }
    }
    return rows;
  }

  Database createUnfinalizedSession() {
    ClusterMap map = database.getClusterMap();
    ClusterMap earlierMap =
        new ClusterMap(
            map.getClusterId(),
            map.getEpoch(),
            map.getLastNodeId(),
            List.of(),
            map.getNodes(),
            map.getMetadataShard(),
            map.getDataShards(),
            new FormatState(FormatRange.VERSION_7 - 1));
    return createProxy(
        Database.class,
        (method, arguments) ->
            method.getName().equals("getClusterMap")
                ? earlierMap
                : method.invoke(database, arguments));
  }
}
