package io.intervalkv.bench.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.bench.machine.ClockOffset;
import io.intervalkv.bench.machine.LoopbackMachines;
import io.intervalkv.bench.verification.LoggedRequest.ObservedRead;
import io.intervalkv.bench.verification.LoggedRequest.Outcome;
import io.intervalkv.bench.workload.Booking;
import io.intervalkv.bench.workload.IndexRange;
import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.bench.workload.ReservationRecords;
import io.intervalkv.bench.workload.ReservationRequest;
import io.intervalkv.bench.workload.ShipmentId;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Three resources have a capacity of 1. Every booking takes from resources 0 and 1. With several
 * machines, consecutive bookings and resources belong to different ones.
 */
@ParameterizedClass
@ValueSource(ints = {1, 2, 4})
class ReservationVerifierTest {
  private static final ReservationParameters PARAMETERS = new ReservationParameters(7, 1, 3, 1, 0);
  private static final long LOAD_VERSION = 10;

  private final Map<Integer, byte[]> resources = new HashMap<>();
  private final Map<ShipmentId, byte[]> shipments = new HashMap<>();
  private final Map<String, Long> commitVersions = new HashMap<>();
  private final List<LoggedRequest> entries = new ArrayList<>();

  @Parameter int machineCount;

  @BeforeEach
  void loadResources() {
    for (int index = 0; index < PARAMETERS.resourceCount(); index++) {
      setCapacity(index, 1);
    }
  }

  @Test
  void acceptsReleasedAndLiveShipments() {
    logRequest(0, false, Outcome.COMMITTED, 20);
    logRequest(0, true, Outcome.COMMITTED, 30);
    logRequest(1, false, Outcome.COMMITTED, 40);
    logRequest(2, false, Outcome.NOT_COMMITTED, 0);
    storeBooking(1);

    assertThat(verifyStore()).isEqualTo(new VerificationResult(3, 3, 1, 0, 0, 1, 0, 0, List.of()));
  }

  @Test
  void rejectsDoubleBooking() {
    for (int sequence = 0; sequence < 2; sequence++) {
      logRequest(sequence, false, Outcome.COMMITTED, 20 + sequence);
      storeBooking(sequence);
    }
    assertViolations("double booking: resource 0", "double booking: resource 1");
  }

  @Test
  void rejectsNegativeCapacityThatMatchesShipments() {
    for (int sequence = 0; sequence < 2; sequence++) {
      logRequest(sequence, false, Outcome.COMMITTED, 20 + sequence);
      storeBooking(sequence);
    }
    setCapacity(0, -1);
    setCapacity(1, -1);
    assertViolations("negative capacity: resource 0", "negative capacity: resource 1");
  }

  @Test
  void rejectsLostShipment() {
    logRequest(0, false, Outcome.COMMITTED, 20);
    assertViolations("lost shipment");
  }

  @Test
  void rejectsResurrectedShipment() {
    logRequest(0, false, Outcome.COMMITTED, 20);
    logRequest(0, true, Outcome.COMMITTED, 30);
    storeBooking(0);
    assertViolations("resurrected shipment");
  }

  @Test
  void rejectsShipmentOfFailedBooking() {
    logRequest(0, false, Outcome.NOT_COMMITTED, 0);
    storeBooking(0);
    assertViolations("uncommitted shipment");
  }

  @Test
  void rejectsLeakedCapacity() {
    setCapacity(2, 0);
    assertViolations("leaked capacity: resource 2");
  }

  @Test
  void rejectsLostAndCorruptResources() {
    resources.get(0)[200] ^= 1;
    resources.remove(2);
    assertViolations("corrupt resource: resource 0", "lost resource: resource 2");
  }

  @Test
  void rejectsReleaseThatMissedItsShipment() {
    logRequest(0, false, Outcome.COMMITTED, 20);
    logRequest(0, true, Outcome.MISSING_KEY, 0);
    storeBooking(0);
    assertViolations("missing key");
  }

  @Test
  void acceptsOutcomesThatAgreeWithData() {
    logRequest(0, false, Outcome.UNKNOWN, 0);
    logRequest(1, false, Outcome.UNKNOWN, 20);
    storeBooking(1);

    assertThat(verifyStore()).isEqualTo(new VerificationResult(3, 2, 1, 2, 1, 1, 0, 0, List.of()));
  }

  @Test
  void rejectsOutcomesThatDisagreeWithData() {
    logRequest(0, false, Outcome.UNKNOWN, 0);
    storeBooking(0);
    logRequest(1, false, Outcome.UNKNOWN, 20);

    assertViolations(
        "booking did not commit, according to the outcome query for transaction-0",
        "no release did, according to the outcome query for transaction-1");
  }

  @Test
  void rejectsOutcomeThatDiffersFromAcknowledgement() {
    logRequest(0, false, Outcome.UNKNOWN, 21);
    LoggedRequest announcement = entries.getLast();
    entries.add(
        new LoggedRequest(
            announcement.request(),
            announcement.sessionIndex(),
            Outcome.COMMITTED,
            20,
            announcement.transactionId(),
            0,
            5,
            List.of()));
    storeBooking(0);
    assertViolations("changed outcome: transaction-0 had commitVersion=20");
  }

  @Test
  void rejectsCommitOfAttemptThatWasRetried() {
    logRequest(0, false, Outcome.UNKNOWN, 20);
    logRequest(0, false, Outcome.COMMITTED, 30);
    storeBooking(0);
    assertViolations("changed outcome: transaction-0 had commitVersion=0");
  }

  @Test
  void rejectsStaleReadThatLeavesFinalStateValid() {
    ObservedRead loaded = new ObservedRead(LOAD_VERSION, 1);
    ObservedRead booked = new ObservedRead(20, 0);
    logRequest(0, false, Outcome.COMMITTED, 20, loaded, loaded, loaded);
    logRequest(0, true, Outcome.COMMITTED, 30, booked, booked, loaded, booked);
    assertViolations();

    logRequest(1, false, Outcome.NOT_COMMITTED, 0, booked, booked, loaded);
    assertThat(verifyStore().violationDescriptions()).anyMatch(text -> text.contains("STALE_READ"));
  }

  @Test
  void findsStaleReadExactlyInCheckedPartsOfHistory() {
    logStaleRead();
    for (int salt = 0; salt < 8; salt++) {
      HistoryPartition partition = new HistoryPartition(2 * machineCount, machineCount, salt);
      List<String> descriptions = verifyStore(partition, 0).violationDescriptions();
      for (int index = 0; index < 3; index++) {
        String keyText = "read key resource " + index;
        assertThat(
                descriptions.stream()
                    .anyMatch(text -> text.contains("STALE_READ") && text.contains(keyText)))
            .as("resource %d in %s: %s", index, partition, descriptions)
            .isEqualTo(index < 2 && partition.findMachine(index) != HistoryPartition.UNCHECKED);
      }
    }
  }

  @Test
  void acceptsReadThatIsStaleOnlyWithinClockError() {
    logStaleRead();
    assertThat(
            verifyStore(HistoryPartition.WHOLE, TimeUnit.HOURS.toNanos(1)).violationDescriptions())
        .noneMatch(text -> text.contains("STALE_READ"));
  }

  private void logStaleRead() {
    ObservedRead loaded = new ObservedRead(LOAD_VERSION, 1);
    logRequest(0, false, Outcome.COMMITTED, 20, loaded, loaded, loaded);
    storeBooking(0);
    logRequest(1, false, Outcome.NOT_COMMITTED, 0, loaded, loaded, loaded);
  }

  @Test
  void readsLogWithoutItsPartialLastEntry() throws IOException {
    logRequest(0, false, Outcome.UNKNOWN, 0, new ObservedRead(LOAD_VERSION, 1));
    logRequest(1, true, Outcome.COMMITTED, 20);
    logRequest(2, false, Outcome.UNKNOWN, 0);
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    try (RequestLog log = new RequestLog(file)) {
      entries.forEach(log::append);
    }

    List<LoggedRequest> readEntries = new ArrayList<>();
    RequestLog.readEntries(
        new ByteArrayInputStream(file.toByteArray(), 0, file.size() - 1), readEntries::add);
    assertThat(readEntries).usingRecursiveComparison().isEqualTo(entries.subList(0, 2));
  }

  private void assertViolations(String... expectedTexts) {
    VerificationResult result = verifyStore();
    assertThat(result.violationCount()).as("%s", result).isEqualTo(expectedTexts.length);
    for (int index = 0; index < expectedTexts.length; index++) {
      assertThat(result.violationDescriptions().get(index)).contains(expectedTexts[index]);
    }
  }

  private VerificationResult verifyStore() {
    return verifyStore(HistoryPartition.WHOLE, 0);
  }

  /** Each machine has the log of one client. */
  private VerificationResult verifyStore(HistoryPartition partition, long maxClockErrorNanos) {
    return LoopbackMachines.startMachines(
            machineCount,
            group -> {
              int machineIndex = group.getSettings().machineIndex();
              ReservationVerifier verifier =
                  new ReservationVerifier(
                      group,
                      new MapReader(),
                      PARAMETERS,
                      partition,
                      new ClockOffset(0, maxClockErrorNanos),
                      new Violations());
              entries.stream()
                  .filter(
                      entry -> entry.request().booking().shipmentId().clientIndex() == machineIndex)
                  .forEach(verifier::addEntry);
              return verifier.verifyStore(LOAD_VERSION);
            })
        .stream()
        .map(CompletableFuture::join)
        .reduce(VerificationResult::addPart)
        .orElseThrow();
  }

  private void logRequest(
      int sequence, boolean isRelease, Outcome outcome, long commitVersion, ObservedRead... reads) {
    String transactionId = "transaction-" + entries.size();
    commitVersions.put(transactionId, commitVersion);
    long startNanos = TimeUnit.HOURS.toNanos(entries.size());
    entries.add(
        new LoggedRequest(
            new ReservationRequest(createBooking(sequence), isRelease),
            0,
            outcome,
            outcome == Outcome.COMMITTED ? commitVersion : 0,
            outcome == Outcome.UNKNOWN ? transactionId : "",
            startNanos,
            startNanos + 5,
            List.of(reads)));
  }

  private void storeBooking(int sequence) {
    shipments.put(
        createBooking(sequence).shipmentId(),
        ReservationRecords.encodeShipment(createBooking(sequence)));
    setCapacity(0, 0);
    setCapacity(1, 0);
  }

  private void setCapacity(int resourceIndex, int capacity) {
    resources.put(
        resourceIndex,
        ReservationRecords.encodeResource(PARAMETERS.runId(), resourceIndex, capacity));
  }

  private Booking createBooking(int sequence) {
    return new Booking(
        new ShipmentId(sequence % machineCount, sequence / machineCount),
        new int[] {0, 1, 2},
        0b011,
        0);
  }

  private final class MapReader implements StoreReader {
    @Override
    public ResourcePartition partitionResources(int resourceCount, int partCount) {
      return ResourcePartition.createRanges(resourceCount, partCount, this::readResources);
    }

    private void readResources(IndexRange range, ValueConsumer consumer) {
      IntStream.range(range.start(), range.end())
          .forEach(i -> consumer.accept(i, resources.get(i)));
    }

    @Override
    public void readShipments(
        int idCount, IntFunction<ShipmentId> idFactory, ValueConsumer consumer) {
      IntStream.range(0, idCount)
          .forEach(i -> consumer.accept(i, shipments.get(idFactory.apply(i))));
    }

    @Override
    public long[] queryCommitVersions(List<String> transactionIds) {
      return transactionIds.stream().mapToLong(commitVersions::get).toArray();
    }
  }
}
