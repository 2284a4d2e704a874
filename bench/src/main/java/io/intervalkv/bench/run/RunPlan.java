package io.intervalkv.bench.run;

import io.intervalkv.bench.machine.MachineGroup;
import io.intervalkv.bench.verification.HistoryPartition;
import io.intervalkv.bench.workload.OverloadedKeys;
import io.intervalkv.bench.workload.ReservationParameters;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;

/**
 * What the coordinator decides for all machines.
 *
 * @param clientProcessCounts the measured processes of each machine
 */
record RunPlan(
    ReservationParameters parameters,
    OverloadedKeys overloadedKeys,
    HistoryPartition history,
    List<Integer> clientProcessCounts) {
  private record MachineFlags(Map<String, String> sharedFlags, int clientProcessCount) {}

  /** Is collective. Throws if the flags of the machines describe different runs. */
  static RunPlan agreeOnPlan(MachineGroup group, BenchmarkSettings settings)
      throws IOException, InterruptedException {
    List<MachineFlags> machines =
        group.gatherValues(
            new MachineFlags(settings.getSharedFlags(), settings.clientProcessCount()),
            MachineFlags.class);
    return group.broadcastValue(
        machines.isEmpty() ? null : createPlan(settings, machines), RunPlan.class);
  }

  /** Returns the first client index of a machine. The machine count gives the first unused one. */
  int getFirstClientIndex(int machineIndex) {
    return clientProcessCounts.stream().limit(machineIndex).mapToInt(Integer::intValue).sum();
  }

  int countClientProcesses() {
    return getFirstClientIndex(clientProcessCounts.size());
  }

  private static RunPlan createPlan(BenchmarkSettings settings, List<MachineFlags> machines) {
    for (int index = 1; index < machines.size(); index++) {
      for (Map.Entry<String, String> flag : settings.getSharedFlags().entrySet()) {
        String value = machines.get(index).sharedFlags().get(flag.getKey());
        if (!flag.getValue().equals(value)) {
          throw new IllegalArgumentException(
              "%s is %s on machine %d, and %s on the coordinator"
                  .formatted(flag.getKey(), value, index, flag.getValue()));
        }
      }
    }
    ReservationParameters parameters =
        new ReservationParameters(
            new SecureRandom().nextLong(),
            settings.seed(),
            settings.keyCount(),
            settings.capacity(),
            settings.skew(),
            settings.keysPerTransaction(),
            settings.isDataReused(),
            settings.updateMode());
    return new RunPlan(
        parameters,
        OverloadedKeys.computeOverloadedKeys(
            parameters, settings.rate(), settings.maxKeyWriteRate()),
        settings
            .historyCheck()
            .planPartition(settings.countRequests(), machines.size(), settings.seed()),
        machines.stream().map(MachineFlags::clientProcessCount).toList());
  }
}
