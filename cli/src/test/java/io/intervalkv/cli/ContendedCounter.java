package io.intervalkv.cli;

import io.intervalkv.client.Database;
import io.intervalkv.protocol.Key;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** A counter near its bound, whose concurrent adds make a node report it as contended. */
public final class ContendedCounter {
  static final int INITIAL_VALUE = 10;

  private final Database database;
  private final Key key;
  private final AtomicInteger commitCount = new AtomicInteger();

  public ContendedCounter(Database database, Key key) {
    this.database = database;
    this.key = key;
    database.runTransaction(
        transaction -> {
          transaction.putCounter(key, INITIAL_VALUE);
          return true;
        });
  }

  public void runConcurrentAdds() {
    List<CompletableFuture<Integer>> calls = Stream.generate(this::startAdd).limit(40).toList();
    calls.forEach(CompletableFuture::join);
  }

  int getCommitCount() {
    return commitCount.get();
  }

  private CompletableFuture<Integer> startAdd() {
    return database
        .runTransactionAsync(
            transaction -> {
              transaction.add(key, -1, 0, INITIAL_VALUE);
              return CompletableFuture.completedFuture(true);
            })
        .handle((_, error) -> error == null ? commitCount.incrementAndGet() : 0);
  }
}
