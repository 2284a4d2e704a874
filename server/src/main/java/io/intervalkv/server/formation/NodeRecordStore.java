package io.intervalkv.server.formation;

import java.util.Optional;
import java.util.function.Consumer;

/** Keeps the {@link NodeRecord} durable. Confined to loop 0. */
public interface NodeRecordStore {
  /** Passes the stored record to {@code callback}, or an empty value at the first start. */
  void loadRecord(Consumer<Optional<NodeRecord>> callback);

  /** Replaces the record atomically. Calls take effect, and call back, in their order. */
  void saveRecord(NodeRecord record, Runnable onDurable);

  /** Stores whether the node id needs no {@link NodeIdConfirmation}, which is the default. */
  void setIdConfirmed(boolean isConfirmed, Runnable onDurable);

  void runIfIdUnconfirmed(Runnable task);
}
