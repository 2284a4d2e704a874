package io.intervalkv.verification.load;

import static io.intervalkv.verification.history.ViolationKind.LIMIT_NOT_ENFORCED;
import static io.intervalkv.verification.history.ViolationKind.OWN_WRITE_MISSED;
import static io.intervalkv.verification.history.ViolationKind.WRONG_REPLAY;
import static io.intervalkv.verification.history.ViolationKind.WRONG_ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.intervalkv.client.Database;
import io.intervalkv.client.Value;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.LimitExceededException;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Attempt.Read;
import io.intervalkv.verification.history.Event;
import io.intervalkv.verification.history.RecordFormat;
import io.intervalkv.verification.history.ViolationKind;
import java.io.IOException;
import java.io.StringWriter;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests the checks that are made while the load runs, with stubs that give wrong answers. */
class AnomalyDetectionTest {
  private static final List<String> RANGE_KEYS = List.of("p#a", "p#ab", "p#b", "p#c");
  private static final Request<RecordedTransaction> REQUEST =
      new Request<>("test", Session.DEFAULT_TIMEOUT, _ -> {});

  private final StringWriter recordText = new StringWriter();
  private final Recorder recorder = new Recorder(recordText);
  private final Session session =
      new Session(1, createStub(Database.class, _ -> createMap()), "test", recorder, _ -> {});

  @AfterEach
  void closeRecorder() throws IOException {
    recorder.close();
  }

  @Test
  void recordsAbsencesOnlyInsideScanBounds() throws IOException {
    List<Read> reads = scanRows(new ScanOptions("aa", "c", "", 10, false), "p#b");
    assertThat(reads)
        .extracting(Read::key, Read::isPresent)
        .containsExactly(tuple("p#ab", false), tuple("p#b", true));
    assertAnomalies();
  }

  @Test
  void rejectsRowsOutsideStartEndOrPrefix() throws IOException {
    scanRows(new ScanOptions("ab", null, "", 10, false), "p#a", "p#ab");
    scanRows(new ScanOptions("", "c", "", 10, true), "p#c", "p#b");
    scanRows(new ScanOptions("", null, "a", 10, false), "p#ab", "p#b");
    assertAnomalies(WRONG_ROWS, WRONG_ROWS, WRONG_ROWS);
  }

  @Test
  void recordsSumOfOwnAddsAndTheirRead() {
    RecordedTransaction transaction =
        beginAttempt(method -> method.equals("add") ? null : List.of(createRow("x")));
    transaction.add("x", 5);
    transaction.add("x", -3);
    transaction.read("x");
    assertThat(transaction.writes.values())
        .containsExactly(new Attempt.Write("x", 1, Attempt.WriteKind.ADD, 2, 1L));
  }

  @Test
  void rejectsScanThatOmitsOwnAdd() throws IOException {
    RecordedTransaction transaction = beginAttempt(_ -> List.of(List.of()).iterator());
    transaction.add("p#a", 1);
    transaction.scanPartition(RANGE_KEYS, new ScanOptions("", null, "", 10, false));
    assertAnomalies(OWN_WRITE_MISSED);
  }

  @Test
  void rejectsAcceptedPutAboveLimit() throws IOException {
    beginAttempt(
            _ -> {
              throw new LimitExceededException("value", 2, 1);
            })
        .putOversized("x", KeySpace.MAX_VALUE_BYTES + 1);
    assertAnomalies();
    beginAttempt(_ -> null).putOversized("x", KeySpace.MAX_VALUE_BYTES + 1);
    assertAnomalies(LIMIT_NOT_ENFORCED);
  }

  @Test
  void rejectsCallerThatIgnoresIdempotencyKey() throws IOException {
    IdempotentCaller caller =
        (_, _, _, _) ->
            new IdempotentCaller.Result(new Event.Response(7, 1, 10, false), true, false, false);
    new IdempotentRequests("test", recorder).repeatRequest(REQUEST, 7, caller, caller, caller);
    // The third call runs the body, and the fourth accepts other content.
    assertAnomalies(WRONG_REPLAY, WRONG_REPLAY);
  }

  @Test
  void rejectsMismatchForEqualContent() throws IOException {
    IdempotentCaller failingCaller =
        (_, _, _, _) -> new IdempotentCaller.Result(null, true, false, false);
    IdempotentCaller refusingCaller =
        (_, _, _, _) -> new IdempotentCaller.Result(null, false, true, false);
    new IdempotentRequests("test", recorder)
        .repeatRequest(REQUEST, 7, failingCaller, failingCaller, refusingCaller);
    assertAnomalies(WRONG_REPLAY);
  }

  @Test
  void rejectsRepeatedKeyInExport(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("rows.jsonl"),
            """
            {"namespace":"test","partition":"x","counter":"3"}
            {"namespace":"test","partition_base64":"eA==","counter":3}
            {"namespace":"test","partition":"p","sort":"a","value":"not a recorded value"}
            {"partition":"other","value_base64":"/wA="}
            """);
    new CopyRecorder(recorder, session.getKeySpace(), 2, Attempt.EXPORT, 0)
        .recordRows(10, new ExportFile(file));
    assertAnomalies(WRONG_ROWS);
    assertThat(listEvents(Attempt.class).getFirst().reads())
        .extracting(Read::key, Read::writerId)
        .containsExactlyInAnyOrder(tuple("x", Read.COUNTER), tuple("p#a", Read.CORRUPT));
  }

  /** Scans {@link #RANGE_KEYS} in a stub that returns one page with the rows {@code names}. */
  private List<Read> scanRows(ScanOptions options, String... names) {
    List<VersionedValue> page = Arrays.stream(names).map(this::createRow).toList();
    return beginAttempt(_ -> List.of(page).iterator()).scanPartition(RANGE_KEYS, options);
  }

  private VersionedValue createRow(String name) {
    return new VersionedValue(session.getKeySpace().createKey(name), new Value.Counter(1), 1, 1, 1);
  }

  private RecordedTransaction beginAttempt(Function<String, Object> resultByMethodName) {
    return new RecordedTransaction(
        session,
        session.createInvocation(REQUEST, 1),
        createStub(TransactionCalls.class, resultByMethodName),
        0);
  }

  private void assertAnomalies(ViolationKind... expectedKinds) throws IOException {
    assertThat(listEvents(Event.Anomaly.class))
        .extracting(Event.Anomaly::kind)
        .containsExactly(expectedKinds);
  }

  private <T extends Event> List<T> listEvents(Class<T> type) throws IOException {
    recorder.flush();
    List<Event> events = new ArrayList<>();
    for (String line : recordText.toString().lines().toList()) {
      events.add(RecordFormat.parseEvent(line));
    }
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  private static <T> T createStub(Class<T> type, Function<String, Object> resultByMethodName) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> resultByMethodName.apply(method.getName())));
  }

  private static ClusterMap createMap() {
    List<Integer> replicas = List.of(Endpoints.createEndpoint(1, 0));
    return new ClusterMap(
        1,
        1,
        List.of(new NodeInfo(1, new NodeAddress("node", 1), "zone", 1)),
        new ShardInfo(0, new HashRange(0, 0), replicas),
        List.of(new ShardInfo(1, new HashRange(0, HashRange.SPACE_SIZE), replicas)));
  }
}
