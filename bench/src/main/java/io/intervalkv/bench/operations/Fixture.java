package io.intervalkv.bench.operations;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionId;
import io.intervalkv.protocol.Key;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** The rows on which the calls for one value size act, all with the same value. */
final class Fixture {
  static final String NAMESPACE = "intervalkv-bench-operations";

  /** Of a multi-get, and of a scan. */
  static final int ROW_COUNT = 10;

  final List<Key> pointKeys;
  final Key scanPartition;
  final Key putKey;
  final Key counterKey;

  /** Random letters, which the command line prints without escapes. */
  final byte[] value;

  /** The transaction that reset the counter. */
  final TransactionId committedId;

  /** Writes the rows. */
  Fixture(Database database, int valueBytes) {
    pointKeys =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(index -> createKey("get" + index, valueBytes))
            .toList();
    scanPartition = createKey("scan", valueBytes);
    putKey = createKey("put", valueBytes);
    counterKey = createKey("counter", valueBytes);
    value = new byte[valueBytes];
    SplittableRandom random = new SplittableRandom(valueBytes);
    for (int index = 0; index < valueBytes; index++) {
      value[index] = (byte) ('a' + random.nextInt(26));
    }
    for (int index = 0; index < ROW_COUNT; index++) {
      Key pointKey = pointKeys.get(index);
      Key scanKey = scanPartition.withSort(new byte[] {(byte) ('0' + index)});
      database.runTransaction(
          transaction -> {
            transaction.put(pointKey, value);
            transaction.put(scanKey, value);
            return true;
          });
    }
    committedId =
        database.runTransaction(
            transaction -> {
              transaction.delete(putKey);
              transaction.putCounter(counterKey, 0);
              return transaction.getId();
            });
  }

  /** The returned check always passes: the writes are verified after the run. */
  BooleanSupplier bufferPut(Transaction transaction) {
    transaction.put(putKey, value);
    return () -> true;
  }

  /** See {@link #bufferPut}. */
  BooleanSupplier bufferAdd(Transaction transaction) {
    transaction.add(counterKey, 1, 0, Long.MAX_VALUE);
    return () -> true;
  }

  /** Defers the comparison, so that it is not timed. */
  BooleanSupplier checkValue(Optional<byte[]> actualValue) {
    return () -> Arrays.equals(actualValue.orElse(null), value);
  }

  BooleanSupplier checkRows(List<Optional<byte[]>> values) {
    return () ->
        values.size() == ROW_COUNT
            && values.stream().allMatch(rowValue -> checkValue(rowValue).getAsBoolean());
  }

  static BooleanSupplier checkOutcome(CommitResult outcome) {
    return () -> outcome instanceof CommitResult.Committed;
  }

  private static Key createKey(String name, int valueBytes) {
    return Key.of(name + "-" + valueBytes).withNamespace(NAMESPACE);
  }
}
