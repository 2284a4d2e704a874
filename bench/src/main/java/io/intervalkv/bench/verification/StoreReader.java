package io.intervalkv.bench.verification;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The verifier's access to a store. A call that cannot complete throws. */
public interface StoreReader {
  /** Receives values in any order, one call at a time. */
  interface ValueConsumer {
    void accept(int index, byte @Nullable [] value);
  }

  /** Reads the resources with the indexes from 0 to {@code resourceCount - 1}. */
  void readResources(int resourceCount, ValueConsumer consumer);

  /** Reads one client's shipments with the sequences from 0 to {@code shipmentCount - 1}. */
  void readShipments(int clientIndex, int shipmentCount, ValueConsumer consumer);

  /** Returns each transaction's commit version, or 0 if it did not commit. */
  long[] queryCommitVersions(List<String> transactionIds);
}
