package io.intervalkv.bench.operations;

import io.intervalkv.client.Database;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The {@code CompletableFuture} methods of the Java client, timed until their callback runs. */
record AsyncInterface(Database database) implements CallInterface {
  @Override
  public String getName() {
    return "async";
  }

  @Override
  public Call runCall(Operation operation, Fixture fixture) {
    long startNanos = System.nanoTime();
    return startOperation(operation, fixture)
        .thenApply(check -> new Call(System.nanoTime() - startNanos, check.getAsBoolean()))
        .join();
  }

  private CompletableFuture<BooleanSupplier> startOperation(Operation operation, Fixture fixture) {
    Key key = fixture.pointKeys.getFirst();
    return switch (operation) {
      case GET ->
          database
              .runTransactionAsync(transaction -> transaction.getAsync(key))
              .thenApply(fixture::checkValue);
      case MULTI_GET ->
          database
              .runTransactionAsync(transaction -> transaction.getAllAsync(fixture.pointKeys))
              .thenApply(fixture::checkRows);
      case PUT ->
          database.runTransactionAsync(
              transaction -> CompletableFuture.completedFuture(fixture.bufferPut(transaction)));
      case ADD ->
          database.runTransactionAsync(
              transaction -> CompletableFuture.completedFuture(fixture.bufferAdd(transaction)));
      case SCAN ->
          database
              .runTransactionAsync(
                  transaction ->
                      scanRows(transaction, ScanQuery.of(fixture.scanPartition), new ArrayList<>()))
              .thenApply(fixture::checkRows);
      case SNAPSHOT_READ ->
          database.beginSnapshotTransaction().getAsync(key).thenApply(fixture::checkValue);
      case OUTCOME ->
          database.getOutcomeAsync(fixture.committedId).thenApply(Fixture::checkOutcome);
    };
  }

  private static CompletableFuture<List<Optional<byte[]>>> scanRows(
      Transaction transaction, ScanQuery query, List<Optional<byte[]>> values) {
    return transaction
        .scanAsync(query)
        .thenCompose(
            page -> {
              page.rows().forEach(row -> values.add(row.value()));
              return page.continuation()
                  .map(next -> scanRows(transaction, next, values))
                  .orElseGet(() -> CompletableFuture.completedFuture(values));
            });
  }
}
