package io.intervalkv.verification.load;

import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.KeyNames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Sends short requests to every shard, so that some begin and end within an outage. */
final class OutageProbes {
  private static final Duration TIMEOUT = Duration.ofMillis(400);

  private OutageProbes() {}

  static void probeShards(List<Session> sessions, Recorder recorder) {
    KeySpace keySpace = sessions.getFirst().getKeySpace();
    Map<Integer, String> keysByShard = new HashMap<>();
    for (int index = 0;
        keysByShard.size() < keySpace.clusterMap().getDataShards().size();
        index++) {
      keysByShard.putIfAbsent(keySpace.getShardId("outage/" + index), "outage/" + index);
    }
    List<Thread> probes = new ArrayList<>();
    for (String key : keysByShard.values()) {
      List<Consumer<RecordedTransaction>> bodies =
          List.of(
              transaction -> transaction.read(key + KeyNames.SORT_SEPARATOR + "read"),
              transaction -> transaction.put(key, 0));
      for (Consumer<RecordedTransaction> body : bodies) {
        Session session = sessions.get(probes.size() % sessions.size());
        Request<RecordedTransaction> request =
            new Request<>("outage" + Attempt.PROBE_SUFFIX, TIMEOUT, body);
        probes.add(Threads.startThread(recorder, () -> session.runOnce(request)));
      }
    }
    Threads.joinAll(probes);
  }
}
