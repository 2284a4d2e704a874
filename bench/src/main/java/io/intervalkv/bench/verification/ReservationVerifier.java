package io.intervalkv.bench.verification;

import io.intervalkv.bench.machine.ClockOffset;
import io.intervalkv.bench.machine.MachineGroup;
import io.intervalkv.bench.verification.LoggedRequest.Outcome;
import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.bench.workload.ReservationRecords;
import io.intervalkv.bench.workload.ShipmentId;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Compares the clients' logs with the data of a store that no transaction changes any more:
 *
 * <ol>
 *   <li>No capacity is negative.
 *   <li>The capacity taken from each resource equals the sum over the live shipments.
 *   <li>A shipment exists exactly if its booking committed and its release did not.
 *   <li>The outcome of each unknown commit, as the store reports it, agrees with rule 3.
 * </ol>
 *
 * Each machine checks the shipments of its own clients, and one part of the resources. Without the
 * history, it needs 1 bit for each resource, 60 bytes for each taken one in its part, and 2 bits
 * for each shipment.
 */
public final class ReservationVerifier {
  private record RequestId(ShipmentId shipmentId, boolean isRelease) {}

  /** The committed requests of one client, by sequence. */
  private static final class ClientState {
    final BitSet bookings = new BitSet();
    final BitSet releases = new BitSet();
    int shipmentCount;
  }

  private final ReservationParameters parameters;
  private final StoreReader store;
  private final Violations violations;
  private final HistoryExchange history;
  private final double historyKeyRatio;
  private final ResourceVerifier resources;
  private final Map<Integer, ClientState> clients = new TreeMap<>();
  private final Map<RequestId, LoggedRequest> unknownRequests = new LinkedHashMap<>();

  /** What clients learned about the attempts that they had announced: a version, or 0. */
  private final Map<String, Long> reportedVersions = new LinkedHashMap<>();

  private long liveShipmentCount;

  /**
   * @param clockOffset measured before the first request
   */
  public ReservationVerifier(
      MachineGroup group,
      StoreReader store,
      ReservationParameters parameters,
      HistoryPartition historyPartition,
      ClockOffset clockOffset,
      Violations violations) {
    this.store = store;
    this.parameters = parameters;
    this.violations = violations;
    this.history = new HistoryExchange(group, parameters, historyPartition, clockOffset);
    this.historyKeyRatio = historyPartition.getCheckedKeyRatio();
    this.resources = new ResourceVerifier(group, parameters, store, violations);
  }

  /** Adds one entry. The entries of one client must be added in the order of its log. */
  public void addEntry(LoggedRequest entry) {
    ShipmentId shipmentId = entry.request().booking().shipmentId();
    ClientState client = getClientState(shipmentId);
    client.shipmentCount = Math.max(client.shipmentCount, shipmentId.sequence() + 1);
    RequestId requestId = new RequestId(shipmentId, entry.request().isRelease());
    LoggedRequest announcement = unknownRequests.remove(requestId);
    if (announcement != null) {
      if (!announcement.transactionId().equals(entry.transactionId())) {
        reportedVersions.put(announcement.transactionId(), 0L);
      } else if (entry.outcome() != Outcome.UNKNOWN) {
        reportedVersions.put(announcement.transactionId(), entry.commitVersion());
      }
    }
    switch (entry.outcome()) {
      case COMMITTED, NOT_COMMITTED -> settleRequest(entry, entry.commitVersion());
      case UNKNOWN -> unknownRequests.put(requestId, entry);
      case MISSING_KEY ->
          violations.addViolation(
              "missing key: the %s of %s read a loaded resource or its acknowledged shipment as absent"
                  .formatted(requestId.isRelease() ? "release" : "booking", shipmentId));
    }
  }

  /**
   * Checks the store, once, after all entries were added. Is collective, and returns this machine's
   * part of the result.
   *
   * @param loadVersion the highest commit version of the load
   */
  public VerificationResult verifyStore(long loadVersion) throws IOException, InterruptedException {
    // The queries come first: each makes its attempt final, so that the data cannot change later.
    List<LoggedRequest> unknownEntries = List.copyOf(unknownRequests.values());
    long[] commitVersions =
        store.queryCommitVersions(
            unknownEntries.stream().map(LoggedRequest::transactionId).toList());
    for (int index = 0; index < commitVersions.length; index++) {
      settleRequest(unknownEntries.get(index), commitVersions[index]);
    }
    checkReportedOutcomes();
    long shipmentIdCount = checkShipments();
    int resourceCount = resources.checkResources();
    int historyTransactionCount = history.checkHistory(loadVersion, violations);
    return new VerificationResult(
        resourceCount,
        shipmentIdCount,
        liveShipmentCount,
        commitVersions.length,
        Arrays.stream(commitVersions).filter(version -> version > 0).count(),
        historyKeyRatio,
        historyTransactionCount,
        violations.getCount(),
        violations.getDescriptions());
  }

  /** Reads the ids of all clients in one call, because there may be thousands with one id each. */
  private int checkShipments() {
    TreeMap<Integer, Integer> clientsByFirstPosition = new TreeMap<>();
    int idCount = 0;
    for (Map.Entry<Integer, ClientState> client : clients.entrySet()) {
      clientsByFirstPosition.put(idCount, client.getKey());
      idCount = Math.addExact(idCount, client.getValue().shipmentCount);
    }
    IntFunction<ShipmentId> idFactory =
        position -> {
          Map.Entry<Integer, Integer> client =
              Objects.requireNonNull(clientsByFirstPosition.floorEntry(position));
          return new ShipmentId(client.getValue(), position - client.getKey());
        };
    store.readShipments(
        idCount, idFactory, (position, value) -> checkShipment(idFactory.apply(position), value));
    return idCount;
  }

  private void checkReportedOutcomes() {
    List<String> transactionIds = List.copyOf(reportedVersions.keySet());
    long[] commitVersions = store.queryCommitVersions(transactionIds);
    int index = 0;
    for (long reportedVersion : reportedVersions.values()) {
      if (reportedVersion != commitVersions[index]) {
        violations.addViolation(
            "changed outcome: %s had commitVersion=%d for its client, and %d in the outcome query"
                .formatted(transactionIds.get(index), reportedVersion, commitVersions[index]));
      }
      index++;
    }
  }

  private void settleRequest(LoggedRequest entry, long commitVersion) {
    if (commitVersion > 0) {
      ShipmentId shipmentId = entry.request().booking().shipmentId();
      ClientState client = getClientState(shipmentId);
      (entry.request().isRelease() ? client.releases : client.bookings).set(shipmentId.sequence());
    }
    history.addRequest(entry, commitVersion);
  }

  private void checkShipment(ShipmentId shipmentId, byte @Nullable [] value) {
    ClientState client = getClientState(shipmentId);
    boolean isBooked = client.bookings.get(shipmentId.sequence());
    boolean isReleased = client.releases.get(shipmentId.sequence());
    if (value != null) {
      countTakenCapacity(shipmentId, value);
    }
    if ((value != null) == (isBooked && !isReleased)) {
      return;
    }
    String problem;
    if (value == null) {
      problem = "lost shipment: %s is absent, but its booking committed and no release did";
    } else if (isReleased) {
      problem = "resurrected shipment: %s exists, but its release committed";
    } else {
      problem = "uncommitted shipment: %s exists, but its booking did not commit";
    }
    LoggedRequest unknownEntry = unknownRequests.get(new RequestId(shipmentId, isBooked));
    if (unknownEntry == null) {
      unknownEntry = unknownRequests.get(new RequestId(shipmentId, false));
    }
    violations.addViolation(
        problem.formatted(shipmentId)
            + (unknownEntry == null
                ? ""
                : ", according to the outcome query for " + unknownEntry.transactionId()));
  }

  private void countTakenCapacity(ShipmentId shipmentId, byte[] value) {
    liveShipmentCount++;
    for (int resourceIndex : ReservationRecords.decodeShipment(value)) {
      if (resourceIndex >= 0 && resourceIndex < parameters.resourceCount()) {
        resources.addTakenUnit(resourceIndex);
      } else {
        violations.addViolation(
            "corrupt shipment: %s names resource %d".formatted(shipmentId, resourceIndex));
      }
    }
  }

  private ClientState getClientState(ShipmentId shipmentId) {
    return clients.computeIfAbsent(shipmentId.clientIndex(), _ -> new ClientState());
  }
}
