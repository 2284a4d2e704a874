package io.intervalkv.bench.operations;

import io.intervalkv.client.Database;
import io.intervalkv.client.ScanPage;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** The blocking methods of the Java client. */
record BlockingInterface(Database database) implements CallInterface {
  @Override
  public String getName() {
    return "blocking";
  }

  @Override
  public Call runCall(Operation operation, Fixture fixture) {
    long startNanos = System.nanoTime();
    BooleanSupplier resultCheck = executeOperation(operation, fixture);
    return new Call(System.nanoTime() - startNanos, resultCheck.getAsBoolean());
  }

  private BooleanSupplier executeOperation(Operation operation, Fixture fixture) {
    Key key = fixture.pointKeys.getFirst();
    return switch (operation) {
      case GET -> fixture.checkValue(database.runTransaction(transaction -> transaction.get(key)));
      case MULTI_GET ->
          fixture.checkRows(
              database.runTransaction(transaction -> transaction.getAll(fixture.pointKeys)));
      case PUT -> database.runTransaction(fixture::bufferPut);
      case ADD -> database.runTransaction(fixture::bufferAdd);
      case SCAN ->
          fixture.checkRows(database.runTransaction(transaction -> scanRows(transaction, fixture)));
      case SNAPSHOT_READ -> fixture.checkValue(database.beginSnapshotTransaction().get(key));
      case OUTCOME -> Fixture.checkOutcome(database.getOutcome(fixture.committedId));
    };
  }

  private static List<Optional<byte[]>> scanRows(Transaction transaction, Fixture fixture) {
    List<Optional<byte[]>> values = new ArrayList<>();
    Optional<ScanQuery> query = Optional.of(ScanQuery.of(fixture.scanPartition));
    while (query.isPresent()) {
      ScanPage page = transaction.scan(query.get());
      page.rows().forEach(row -> values.add(row.value()));
      query = page.continuation();
    }
    return values;
  }
}
