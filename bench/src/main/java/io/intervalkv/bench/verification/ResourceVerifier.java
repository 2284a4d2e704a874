package io.intervalkv.bench.verification;

import io.intervalkv.bench.machine.MachineGroup;
import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.bench.workload.ReservationRecords;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Compares this machine's part of the resources with the live shipments of all machines. */
final class ResourceVerifier {
  private final MachineGroup group;
  private final int machineIndex;
  private final ReservationParameters parameters;
  private final ResourcePartition partition;
  private final Violations violations;
  private final Outboxes takenUnits;
  private final BitSet presentResources = new BitSet();

  ResourceVerifier(
      MachineGroup group,
      ReservationParameters parameters,
      StoreReader store,
      Violations violations) {
    this.group = group;
    this.machineIndex = group.getSettings().machineIndex();
    this.parameters = parameters;
    this.partition =
        store.partitionResources(parameters.resourceCount(), group.getSettings().machineCount());
    this.violations = violations;
    this.takenUnits = new Outboxes(group);
  }

  /** Records that a live shipment holds one unit of a resource, which may be in any part. */
  void addTakenUnit(int resourceIndex) {
    takenUnits.getWriter(partition.findPart(resourceIndex)).writeInt(resourceIndex);
  }

  /**
   * Is collective, and reads nothing before all machines have called it. Returns the number of
   * resources that it found.
   */
  int checkResources() throws IOException, InterruptedException {
    Map<Integer, Integer> takenCounts = new HashMap<>();
    takenUnits.exchangeRecords(reader -> takenCounts.merge(reader.readInt(), 1, Integer::sum));
    partition.readPart(
        machineIndex,
        (index, value) -> {
          if (value != null) {
            presentResources.set(index);
            checkResource(index, value, takenCounts.getOrDefault(index, 0));
          }
        });
    // The parts are disjoint, so a complete sum proves that no resource is absent.
    if (group.computeSum(presentResources.cardinality()) != parameters.resourceCount()) {
      reportAbsentResources();
    }
    return presentResources.cardinality();
  }

  private void reportAbsentResources() {
    for (int index = 0; index < parameters.resourceCount(); index++) {
      if (!presentResources.get(index) && partition.findPart(index) == machineIndex) {
        violations.addViolation("lost resource: resource " + index + " is absent");
      }
    }
  }

  private void checkResource(int resourceIndex, byte[] storedValue, int takenCount) {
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
