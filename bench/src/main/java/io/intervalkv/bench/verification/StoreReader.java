package io.intervalkv.bench.verification;

import io.intervalkv.bench.workload.ShipmentId;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The verifier's access to a store. A call that cannot complete throws. */
public interface StoreReader {
  /** Receives values in any order, one call at a time. */
  interface ValueConsumer {
    void accept(int index, byte @Nullable [] value);
  }

  /**
   * Divides the resources with the indexes below {@code resourceCount}, equally on all machines.
   */
  ResourcePartition partitionResources(int resourceCount, int partCount);

  /** Reads the shipments that {@code idFactory} returns for the indexes below {@code idCount}. */
  void readShipments(int idCount, IntFunction<ShipmentId> idFactory, ValueConsumer consumer);

  /** Returns each transaction's commit version, or 0 if it did not commit. */
  long[] queryCommitVersions(List<String> transactionIds);
}
