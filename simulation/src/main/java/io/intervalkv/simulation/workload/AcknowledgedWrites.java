package io.intervalkv.simulation.workload;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.OutcomeExpiredException;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionId;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.runtime.SimulationFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/**
 * Writes each key once, and checks rows and outcomes across a loss that an operator has accepted.
 * Each call uses a new session, since a session's token may name a lost commit.
 */
public final class AcknowledgedWrites {
  private static final int VALUE_BYTES = 300;

  private final SimulatedCluster cluster;

  /** Whether each key must have a row. It omits those whose commit may be lost or unknown. */
  private final Map<Key, Boolean> isPresentByKey = new TreeMap<>();

  private final Map<Key, TransactionId> committedIds = new TreeMap<>();
  private final List<Key> lostCandidates = new ArrayList<>();
  private int keyCount;

  public AcknowledgedWrites(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Attempts {@code count} commits, which take the shards in turn. */
  public void commitWrites(int count) {
    runSession(
        database -> {
          for (int index = 0; index < count; index++) {
            Key key = createKey(database, 1 + index % cluster.getConfiguration().shardCount());
            Transaction transaction = database.beginTransaction();
            transaction.put(key, new byte[VALUE_BYTES]);
            CompletableFuture<CommitResult> result = transaction.commitAsync();
            cluster.waitUntil("the commit of " + key, result::isDone);
            if (!result.isCompletedExceptionally()
                && result.join() instanceof CommitResult.Committed) {
              isPresentByKey.put(key, true);
              committedIds.put(key, transaction.getId());
            }
          }
        });
  }

  /** Returns the keys whose state is known now. */
  public List<Key> listKnownKeys() {
    return List.copyOf(isPresentByKey.keySet());
  }

  /** Permits the loss of all commits so far, except those of {@code retainedKeys}. */
  public void permitLoss(List<Key> retainedKeys) {
    listKnownKeys().stream()
        .filter(key -> !retainedKeys.contains(key))
        .forEach(lostCandidates::add);
    isPresentByKey.keySet().retainAll(retainedKeys);
    committedIds.keySet().retainAll(retainedKeys);
  }

  /** Reads which of the permitted losses have happened. No row may change from then on. */
  public void recordLosses() {
    runSession(
        database -> {
          for (Key key : lostCandidates) {
            boolean isPresent = readRow(database, key).isPresent();
            isPresentByKey.put(key, isPresent);
            cluster.getScheduler().getTrace().addCount("check.lost_commits", isPresent ? 0 : 1);
          }
        });
    lostCandidates.clear();
  }

  /** Requires that each known row and each unexpired outcome is unchanged. */
  public void verifyWrites() {
    runSession(
        database -> {
          isPresentByKey.forEach(
              (key, isExpected) -> {
                if (readRow(database, key).isPresent() != isExpected) {
                  throw new SimulationFailure(
                      "the commit of " + key + (isExpected ? " is lost" : " has reappeared"));
                }
              });
          committedIds.forEach((key, id) -> verifyOutcome(database, key, id));
        });
  }

  private void verifyOutcome(Database database, Key key, TransactionId id) {
    try {
      CommitResult outcome = cluster.waitForResult(database.getOutcomeAsync(id));
      if (outcome instanceof CommitResult.Aborted) {
        throw new SimulationFailure("the commit of " + key + " has the outcome " + outcome);
      }
    } catch (CompletionException exception) {
      if (!(exception.getCause() instanceof OutcomeExpiredException)) {
        throw exception;
      }
    }
  }

  private Optional<byte[]> readRow(Database database, Key key) {
    return cluster.waitForResult(
        database.runTransactionAsync(transaction -> transaction.getAsync(key)));
  }

  private Key createKey(Database database, int shardId) {
    Key key;
    do {
      key = Key.of("key" + keyCount++);
    } while (database.getClusterMap().findShard(key.getHashPosition()).shardId() != shardId);
    return key;
  }

  private void runSession(Consumer<Database> body) {
    SimulatedClient client = cluster.startClient();
    body.accept(cluster.waitForResult(client.connect(DatabaseOptions.DEFAULT)));
    client.kill();
  }
}
