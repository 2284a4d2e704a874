package io.intervalkv.bench.verification;

import io.intervalkv.bench.machine.MachineGroup;
import io.intervalkv.bench.machine.MachineSettings;
import io.intervalkv.bench.workload.IndexRange;
import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.bench.workload.ReservationRecords;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Compares this machine's range of the resources with the live shipments of all machines. */
final class ResourceVerifier {
  private final ReservationParameters parameters;
  private final MachineSettings machine;
  private final Violations violations;
  private final Outboxes takenUnits;

  ResourceVerifier(MachineGroup group, ReservationParameters parameters, Violations violations) {
    this.parameters = parameters;
    this.machine = group.getSettings();
    this.violations = violations;
    this.takenUnits = new Outboxes(group);
  }

  /** Records that a live shipment holds one unit of a resource, which may be in any range. */
  void addTakenUnit(int resourceIndex) {
    takenUnits
        .getWriter(
            IndexRange.findPart(parameters.resourceCount(), machine.machineCount(), resourceIndex))
        .writeInt(resourceIndex);
  }

  /**
   * Is collective, and reads nothing before all machines have called it. Returns the number of
   * resources that it read.
   */
  int checkResources(StoreReader store) throws IOException, InterruptedException {
    IndexRange range =
        IndexRange.computePart(
            parameters.resourceCount(), machine.machineCount(), machine.machineIndex());
    int[] takenCounts = new int[range.getSize()];
    takenUnits.exchangeRecords(reader -> takenCounts[reader.readInt() - range.start()]++);
    store.readResources(
        range, (index, value) -> checkResource(index, value, takenCounts[index - range.start()]));
    return range.getSize();
  }

  private void checkResource(int resourceIndex, byte @Nullable [] storedValue, int takenCount) {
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
    int expectedCapacity = parameters.capacity() - takenCount;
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
                problem, resourceIndex, remainingCapacity, parameters.capacity(), takenCount));
  }
}
