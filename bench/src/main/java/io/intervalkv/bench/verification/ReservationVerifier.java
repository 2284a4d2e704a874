package io.intervalkv.bench.verification;

import io.intervalkv.bench.verification.LoggedRequest.Outcome;
import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.bench.workload.ReservationRecords;
import io.intervalkv.bench.workload.ShipmentId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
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
 * Without the history, it needs 4 bytes for each resource and 2 bits for each shipment.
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
  private final Violations violations;
  private final @Nullable ReservationHistory history;
  private final Map<Integer, ClientState> clients = new TreeMap<>();
  private final Map<RequestId, LoggedRequest> unknownRequests = new LinkedHashMap<>();

  /** What clients learned about the attempts that they had announced: a version, or 0. */
  private final Map<String, Long> reportedVersions = new LinkedHashMap<>();

  private final int[] takenCounts;
  private long liveShipmentCount;

  public ReservationVerifier(
      ReservationParameters parameters, boolean isHistoryChecked, Violations violations) {
    this.parameters = parameters;
    this.violations = violations;
    this.history = isHistoryChecked ? new ReservationHistory(parameters) : null;
    this.takenCounts = new int[parameters.resourceCount()];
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
   * Checks the store, once, after all entries were added.
   *
   * @param loadVersion the highest commit version of the load
   */
  public VerificationResult verifyStore(StoreReader store, long loadVersion) {
    // The queries come first: each makes its attempt final, so that the data cannot change later.
    List<LoggedRequest> unknownEntries = List.copyOf(unknownRequests.values());
    long[] commitVersions =
        store.queryCommitVersions(
            unknownEntries.stream().map(LoggedRequest::transactionId).toList());
    for (int index = 0; index < commitVersions.length; index++) {
      settleRequest(unknownEntries.get(index), commitVersions[index]);
    }
    checkReportedOutcomes(store);
    clients.forEach(
        (clientIndex, client) ->
            store.readShipments(
                clientIndex,
                client.shipmentCount,
                (sequence, value) -> checkShipment(new ShipmentId(clientIndex, sequence), value)));
    store.readResources(parameters.resourceCount(), this::checkResource);
    if (history != null) {
      history
          .findViolations(loadVersion)
          .forEach(violation -> violations.addViolation(violation.toString()));
    }
    return new VerificationResult(
        parameters.resourceCount(),
        clients.values().stream().mapToLong(client -> client.shipmentCount).sum(),
        liveShipmentCount,
        commitVersions.length,
        Arrays.stream(commitVersions).filter(version -> version > 0).count(),
        history == null ? OptionalInt.empty() : OptionalInt.of(history.getTransactionCount()),
        violations.getCount(),
        violations.getDescriptions());
  }

  private void checkReportedOutcomes(StoreReader store) {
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
    if (history != null) {
      history.addRequest(entry, commitVersion);
    }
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
      if (resourceIndex >= 0 && resourceIndex < takenCounts.length) {
        takenCounts[resourceIndex]++;
      } else {
        violations.addViolation(
            "corrupt shipment: %s names resource %d".formatted(shipmentId, resourceIndex));
      }
    }
  }

  private void checkResource(int resourceIndex, byte @Nullable [] storedValue) {
    if (storedValue == null) {
      violations.addViolation("lost resource: resource " + resourceIndex + " is absent");
      return;
    }
    byte[] value = ReservationRecords.adoptResource(storedValue, parameters);
    if (!ReservationRecords.isIntactResource(value, parameters.runId(), resourceIndex)) {
      violations.addViolation(
          "corrupt resource: resource %d was not written by this run; did two benchmarks overlap?"
              .formatted(resourceIndex));
      return;
    }
    int remainingCapacity = ReservationRecords.getRemainingCapacity(value);
    int expectedCapacity = parameters.capacity() - takenCounts[resourceIndex];
    String problem;
    if (remainingCapacity < 0) {
      problem = "negative capacity";
    } else if (remainingCapacity > expectedCapacity) {
      problem = "double booking";
    } else if (remainingCapacity < expectedCapacity) {
      problem = "leaked capacity";
    } else {
      return;
    }
    violations.addViolation(
        "%s: resource %d has %d of %d units left, and live shipments hold %d"
            .formatted(
                problem,
                resourceIndex,
                remainingCapacity,
                parameters.capacity(),
                takenCounts[resourceIndex]));
  }

  private ClientState getClientState(ShipmentId shipmentId) {
    return clients.computeIfAbsent(shipmentId.clientIndex(), _ -> new ClientState());
  }
}
