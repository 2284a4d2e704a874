package io.intervalkv.backup;

import io.intervalkv.client.Database;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Keeps a copy of each write and deletion, like a network in which a repeated request has one. */
final class DelayedRequests {
  /**
   * @param content null for a deletion
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Request(String name, byte @Nullable [] content) {}

  private final ObjectStore store;
  private final List<Request> requests = new CopyOnWriteArrayList<>();

  DelayedRequests(ObjectStore store) {
    this.store = store;
  }

  /** Omits {@link ObjectStore#createObjectOnce}, which leaves no copy. */
  ObjectStore getRecordingStore() {
    return ClusterFixture.createProxy(
        ObjectStore.class,
        (method, arguments) -> {
          if (method.getName().equals("deleteObject")) {
            requests.add(new Request((String) arguments[0], null));
          } else if (method.getName().equals("createObject")) {
            byte[] content = (byte[]) arguments[1];
            int length = arguments.length > 2 ? (int) arguments[2] : content.length;
            requests.add(new Request((String) arguments[0], Arrays.copyOf(content, length)));
          }
          return method.invoke(store, arguments);
        });
  }

  /**
   * Writes a backup with each kind of object but a manifest, and abandons it.
   *
   * @param sharedSession one that the abandonment may close
   */
  void recordAbandonedBackup(Database database, Database sharedSession)
      throws IOException, InterruptedException {
    ObjectStore recordingStore = getRecordingStore();
    BackupPlan plan =
        BackupPlan.createPlan(
            database, recordingStore, ClusterFixture.TIMEOUT, ClusterFixture.STARTING);
    plan.recordMachine(recordingStore, new MachineShare(2, 1));
    for (int index = 0; index < plan.cursors().size(); index++) {
      recordingStore.createObject(plan.getSegmentNames().formatRowsName(index, 0), new byte[1]);
      recordingStore.createObject(plan.getSegmentNames().formatChangesName(index), new byte[1]);
    }
    Backup.abandonBackup(() -> sharedSession, recordingStore, _ -> {});
  }

  int getCount() {
    return requests.size();
  }

  /** Delivers either all deletions or all writes. */
  void deliverRequests(boolean isDeletion) throws IOException {
    for (Request request : requests) {
      if (isDeletion == (request.content() == null)) {
        deliverRequest(request);
      }
    }
  }

  void deliverRequest(int index) throws IOException {
    deliverRequest(requests.get(index));
  }

  void deliverAllRequests(RandomGenerator random) throws IOException {
    List<Request> shuffledRequests = new ArrayList<>(requests);
    Collections.shuffle(shuffledRequests, random);
    for (Request request : shuffledRequests) {
      deliverRequest(request);
    }
  }

  private void deliverRequest(Request request) throws IOException {
    if (request.content() == null) {
      store.deleteObject(request.name());
    } else {
      var _ = store.createObject(request.name(), request.content());
    }
  }
}
