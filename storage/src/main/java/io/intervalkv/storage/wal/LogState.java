package io.intervalkv.storage.wal;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.TreeMap;

/** The state that results from all records of a log, durable or not. */
final class LogState {
  final TreeMap<Integer, GroupLog> groups = new TreeMap<>();
  final List<WitnessedPosition> witnessedPositions = new ArrayList<>();
  long incarnation;

  /** During recovery: the last replayed summary, which ends with the batch before its own. */
  BatchSummary previousSummary = BatchSummary.UNKNOWN;

  /** During recovery: the last replayed second checksum. Batches of earlier releases have none. */
  OptionalInt secondChecksum = OptionalInt.empty();

  byte[] checkState = new byte[0];

  WitnessedPosition getOrCreateWitnessedPosition(int peerId) {
    for (WitnessedPosition witnessed : witnessedPositions) {
      if (witnessed.peerId == peerId) {
        return witnessed;
      }
    }
    witnessedPositions.add(new WitnessedPosition(peerId));
    return witnessedPositions.getLast();
  }

  GroupLog getOrCreateGroup(int groupId) {
    return groups.computeIfAbsent(groupId, _ -> new GroupLog());
  }

  /** Returns the lowest address that any group needs, or {@link Long#MAX_VALUE}. */
  long getRequiredAddress() {
    long address = Long.MAX_VALUE;
    for (GroupLog group : groups.values()) {
      address = Math.min(address, group.getRequiredAddress());
    }
    return address;
  }
}
