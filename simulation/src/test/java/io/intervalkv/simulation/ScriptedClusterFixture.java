package io.intervalkv.simulation;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.SessionToken;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.network.FrameRule;
import java.util.List;
import java.util.stream.IntStream;

/** A healthy cluster, one client, and a key on each of the shards 1 and 2. */
abstract class ScriptedClusterFixture {
  static final byte[] VALUE = {1};

  final SimulatedCluster cluster = startCluster();
  final SimulatedClient client = cluster.startClient();
  final Database database = cluster.waitForResult(client.connect(DatabaseOptions.DEFAULT));
  final List<Key> keys = List.of(findKey(1), findKey(2));

  /** Runs before the fields of a subclass are initialized. */
  SimulatedCluster startCluster() {
    return SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT);
  }

  Key findKey(int shardId) {
    return findKey(database, shardId);
  }

  static Key findKey(Database database, int shardId) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> Key.of("key" + index))
        .filter(
            key -> database.getClusterMap().findShard(key.getHashPosition()).shardId() == shardId)
        .findFirst()
        .orElseThrow();
  }

  /** Returns a valid token for {@code version}, like that of a shard whose clock was fast. */
  SessionToken createFutureToken(long version) {
    Request request =
        new Request.Read(version, Request.Read.LATEST, List.of(findKey(3).withSort(VALUE)));
    cluster.waitForResult(client.sendRequest(database.getClusterMap(), 3, request));
    return new SessionToken(database.getSessionToken().clusterId(), version);
  }

  FrameRule holdPrepares(int shardId) {
    return cluster
        .getNetwork()
        .holdFrames(frame -> frame.isRequest(Request.Prepare.class) && frame.hasShard(shardId));
  }

  FrameRule holdVotes(int shardId) {
    return cluster
        .getNetwork()
        .holdFrames(frame -> frame.isReplyTo(Request.Prepare.class) && frame.hasShard(shardId));
  }

  Transaction beginWriteOfBothKeys() {
    Transaction transaction = database.beginTransaction();
    keys.forEach(key -> transaction.put(key, VALUE));
    return transaction;
  }

  List<Long> readWriteVersionsInNewSession() {
    Database reader = cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
    return cluster.waitForResult(reader.beginTransaction().getAllVersionedAsync(keys)).stream()
        .map(VersionedValue::writeVersion)
        .toList();
  }
}
