package io.intervalkv.bench.run;

import io.intervalkv.bench.machine.MachineGroup;
import io.intervalkv.bench.verification.HistoryPartition;
import io.intervalkv.bench.workload.OverloadedKeys;
import io.intervalkv.bench.workload.ReservationParameters;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;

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
  /** Is collective. Throws if the flags of the machines describe different runs. */
  static RunPlan agreeOnPlan(MachineGroup group, BenchmarkSettings settings)
      throws IOException, InterruptedException {
    group.checkEqualFlags(settings.getSharedFlags());
    List<Integer> processCounts = group.gatherValues(settings.clientProcessCount(), Integer.class);
    return group.broadcastValue(
        processCounts.isEmpty() ? null : createPlan(settings, processCounts), RunPlan.class);
  }

  /** Returns the first client index of a machine. The machine count gives the first unused one. */
  int getFirstClientIndex(int machineIndex) {
    return clientProcessCounts.stream().limit(machineIndex).mapToInt(Integer::intValue).sum();
  }

  int countClientProcesses() {
    return getFirstClientIndex(clientProcessCounts.size());
  }

  private static RunPlan createPlan(BenchmarkSettings settings, List<Integer> processCounts) {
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
            .planPartition(settings.countRequests(), processCounts.size(), settings.seed()),
        processCounts);
  }
}
