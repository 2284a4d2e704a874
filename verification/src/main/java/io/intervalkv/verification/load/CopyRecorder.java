package io.intervalkv.verification.load;

import io.intervalkv.client.VersionedValue;
import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Attempt.Read;
import io.intervalkv.verification.history.Attempt.Status;
import io.intervalkv.verification.history.ViolationKind;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Records one copy of the cluster's rows as a pinned snapshot that reads all keys of the run.
 *
 * @param sessionNumber not used by anything else
 * @param beginNanos a time before the copy's version was selected
 */
record CopyRecorder(
    Recorder recorder, KeySpace keySpace, int sessionNumber, String workload, long beginNanos) {
  void recordRows(long version, RowSource rows) throws IOException {
    Map<String, Read> reads = new HashMap<>();
    rows.visitRows(
        (key, value) -> {
          String name = KeySpace.getName(key);
          VersionedValue row = new VersionedValue(key, value, Read.NO_VERSION, version, version);
          if (key.getNamespace().startsWith(keySpace.namespace())
              && (!key.equals(keySpace.createKey(name))
                  || reads.put(name, keySpace.decodeRead(name, row)) != null)) {
            recorder.recordAnomaly(
                ViolationKind.WRONG_ROWS, workload + " gave the repeated or foreign key " + key);
          }
        });
    for (String name : recorder.listWrittenKeys()) {
      reads.putIfAbsent(
          name,
          new Read(
              name, keySpace.getShardId(name), Read.ABSENT, 0, Read.NO_VERSION, version, version));
    }
    recordAttempt(List.copyOf(reads.values()), new Attempt.Snapshot(version, true));
  }

  void recordAbandonment() {
    recordAttempt(List.of(), null);
  }

  private void recordAttempt(List<Read> reads, Attempt.@Nullable Snapshot snapshot) {
    long id = sessionNumber * Session.IDS_PER_SESSION;
    recorder.record(
        new Attempt(
            id,
            id,
            sessionNumber,
            workload,
            null,
            null,
            beginNanos,
            recorder.getNanos(),
            snapshot == null ? Status.ABORTED : Status.NO_WRITES,
            0,
            reads,
            List.of(),
            snapshot,
            null));
  }
}
