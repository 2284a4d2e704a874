package io.intervalkv.cli.data;

import com.google.gson.JsonObject;
import io.intervalkv.cli.ClientOptions;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.cli.FieldEscaper;
import io.intervalkv.client.Database;
import io.intervalkv.client.ScanPage;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.SnapshotFreshness;
import io.intervalkv.client.SnapshotTransaction;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.Value;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.ArgumentChecks;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "scan",
    sortOptions = false,
    description = "Print the rows of a partition at one version, one per line.")
public final class ScanCommand implements Callable<Integer> {
  @Mixin KeyOptions keyOptions;

  @Option(names = "--start", paramLabel = "KEY", description = "The lowest sort key, like --sort.")
  String startSort = "";

  @Option(names = "--end", paramLabel = "KEY", description = "Print only sort keys below this one.")
  @Nullable String endSort;

  @Option(
      names = "--prefix",
      paramLabel = "KEY",
      description = "Print only sort keys with this prefix.")
  String prefix = "";

  @Option(names = "--limit", paramLabel = "N", description = "Print at most N rows. Default: all.")
  long maxRowCount = Long.MAX_VALUE;

  @Option(names = "--reverse", description = "Print the highest sort key first.")
  boolean isReverse;

  @Mixin ClientOptions clientOptions;

  @Override
  public Integer call() throws IOException {
    ArgumentChecks.checkMinimum("--limit", maxRowCount, 1);
    Optional<ScanQuery> query = Optional.of(createQuery());
    try (Database database = clientOptions.connect()) {
      // The first page selects a version that is fresh for the whole range.
      SnapshotTransaction snapshot =
          database.beginSnapshotTransaction(
              TransactionOptions.DEFAULT, SnapshotFreshness.FIRST_READ);
      for (long remainingCount = maxRowCount; remainingCount > 0 && query.isPresent(); ) {
        int pageRowCount = (int) Math.min(remainingCount, Limits.MAX_PAGE_ROW_COUNT);
        ScanPage page = snapshot.scan(query.get().withLimit(pageRowCount));
        printRows(page.rows());
        remainingCount -= page.rows().size();
        query = page.continuation();
      }
    }
    return ExitCode.SUCCESS;
  }

  private ScanQuery createQuery() {
    Key key = keyOptions.createKey();
    ScanQuery query =
        ScanQuery.of(key.withSort(new byte[0]))
            .withStart(key.getSort())
            .withStart(keyOptions.parseBytes("--start", startSort))
            .withPrefix(keyOptions.parseBytes("--prefix", prefix))
            .withReverse(isReverse);
    return endSort == null ? query : query.withEnd(keyOptions.parseBytes("--end", endSort));
  }

  private void printRows(List<VersionedValue> rows) throws IOException {
    StringBuilder lines = new StringBuilder();
    for (VersionedValue row : rows) {
      lines.append(formatRow(row)).append('\n');
    }
    System.out.writeBytes(lines.toString().getBytes(StandardCharsets.UTF_8));
    if (System.out.checkError()) {
      throw new IOException("cannot write the rows to stdout");
    }
  }

  private String formatRow(VersionedValue row) {
    Value value = Objects.requireNonNull(row.typedValue());
    if (clientOptions.isJson) {
      JsonObject fields = new JsonObject();
      fields.addProperty("sort", keyOptions.formatValue(row.key().getSort()));
      fields.add("value", keyOptions.createJsonValue(value));
      fields.addProperty("version", row.writeVersion());
      return fields.toString();
    }
    return formatField(row.key().getSort())
        + '\t'
        + switch (value) {
          case Value.Counter(long counter) -> Long.toString(counter);
          case Value.Bytes(byte[] bytes) -> formatField(bytes);
        };
  }

  private String formatField(byte[] bytes) {
    return keyOptions.isHex ? keyOptions.formatValue(bytes) : FieldEscaper.escapeBytes(bytes);
  }
}
