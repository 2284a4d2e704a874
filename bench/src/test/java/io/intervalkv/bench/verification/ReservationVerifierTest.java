package io.intervalkv.bench.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.bench.verification.LoggedRequest.ObservedRead;
import io.intervalkv.bench.verification.LoggedRequest.Outcome;
import io.intervalkv.bench.workload.Booking;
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
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three resources have a capacity of 1. Every booking takes from resources 0 and 1. */
class ReservationVerifierTest {
  private static final ReservationParameters PARAMETERS = new ReservationParameters(7, 1, 3, 1, 0);
  private static final long LOAD_VERSION = 10;

  private final Map<Integer, byte[]> resources = new HashMap<>();
  private final Map<Integer, byte[]> shipments = new HashMap<>();
  private final Map<String, Long> commitVersions = new HashMap<>();
  private final List<LoggedRequest> entries = new ArrayList<>();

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

    assertThat(verifyStore())
        .isEqualTo(new VerificationResult(3, 3, 1, 0, 0, OptionalInt.of(0), 0, List.of()));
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
    resources.remove(0);
    resources.get(1)[200] ^= 1;
    assertViolations("lost resource", "corrupt resource");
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

    assertThat(verifyStore())
        .isEqualTo(new VerificationResult(3, 2, 1, 2, 1, OptionalInt.of(0), 0, List.of()));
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
    ReservationVerifier verifier = new ReservationVerifier(PARAMETERS, true, new Violations());
    entries.forEach(verifier::addEntry);
    return verifier.verifyStore(new MapReader(), LOAD_VERSION);
  }

  private void logRequest(
      int sequence, boolean isRelease, Outcome outcome, long commitVersion, ObservedRead... reads) {
    String transactionId = "transaction-" + entries.size();
    commitVersions.put(transactionId, commitVersion);
    long startNanos = 10L * entries.size();
    entries.add(
        new LoggedRequest(
            new ReservationRequest(createBooking(sequence), isRelease),
            outcome,
            outcome == Outcome.COMMITTED ? commitVersion : 0,
            outcome == Outcome.UNKNOWN ? transactionId : "",
            startNanos,
            startNanos + 5,
            List.of(reads)));
  }

  private void storeBooking(int sequence) {
    shipments.put(sequence, ReservationRecords.encodeShipment(createBooking(sequence)));
    setCapacity(0, 0);
    setCapacity(1, 0);
  }

  private void setCapacity(int resourceIndex, int capacity) {
    resources.put(
        resourceIndex,
        ReservationRecords.encodeResource(PARAMETERS.runId(), resourceIndex, capacity));
  }

  private static Booking createBooking(int sequence) {
    return new Booking(new ShipmentId(0, sequence), new int[] {0, 1, 2}, 0b011, 0);
  }

  private final class MapReader implements StoreReader {
    @Override
    public void readResources(int resourceCount, ValueConsumer consumer) {
      IntStream.range(0, resourceCount).forEach(i -> consumer.accept(i, resources.get(i)));
    }

    @Override
    public void readShipments(int clientIndex, int shipmentCount, ValueConsumer consumer) {
      IntStream.range(0, shipmentCount).forEach(i -> consumer.accept(i, shipments.get(i)));
    }

    @Override
    public long[] queryCommitVersions(List<String> transactionIds) {
      return transactionIds.stream().mapToLong(commitVersions::get).toArray();
    }
  }
}
