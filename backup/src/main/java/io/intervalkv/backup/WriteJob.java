package io.intervalkv.backup;

import io.intervalkv.client.ReadView;
import io.intervalkv.client.ScanPage;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.Value;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * A restore or an import that has started and not finished. The cluster stores it, so every process
 * can see that the data is incomplete.
 *
 * @param operation "restore" or "import"
 * @param path the absolute path of the input
 * @param contentId identifies the content of the input, which a resumed run must not change
 * @param runId distinguishes this job from earlier ones with the same input
 */
public record WriteJob(String operation, String path, String contentId, String runId) {
  private static final String RESTORE = "restore";
  private static final String JOB_PREFIX = "job/";
  private static final Key PARTITION =
      Key.of("state").withNamespace(Key.RESERVED_NAMESPACE_PREFIX + "transfer");

  static WriteJob createRestore(Path directory, String contentId) {
    return createJob(RESTORE, directory, contentId);
  }

  static WriteJob createImport(Path file, String contentId) {
    return createJob("import", file, contentId);
  }

  private static WriteJob createJob(String operation, Path input, String contentId) {
    return new WriteJob(
        operation,
        input.toAbsolutePath().normalize().toString(),
        contentId,
        UUID.randomUUID().toString());
  }

  public static List<WriteJob> listJobs(ReadView view) {
    return scanRows(view, JOB_PREFIX).stream()
        .map(row -> decodeJob(row.value().orElseThrow()))
        .toList();
  }

  public boolean isRestore() {
    return operation.equals(RESTORE);
  }

  public String describeJob() {
    return "incomplete " + operation + " of " + path;
  }

  static boolean isJobKey(Key key) {
    return key.isInSamePartition(PARTITION);
  }

  /** A cluster has at most one restore, and one import per path. */
  Key getKey() {
    return createKey(JOB_PREFIX + operation + (isRestore() ? "" : path));
  }

  Key getPositionKey(int sequenceIndex) {
    return createKey(getPositionPrefix() + sequenceIndex);
  }

  List<VersionedValue> listPositionRows(ReadView view) {
    return scanRows(view, getPositionPrefix());
  }

  Value encodeJob() {
    return new Value.Bytes(JsonFiles.GSON.toJson(this).getBytes(StandardCharsets.UTF_8));
  }

  static WriteJob decodeJob(byte[] value) {
    return JsonFiles.GSON.fromJson(new String(value, StandardCharsets.UTF_8), WriteJob.class);
  }

  private String getPositionPrefix() {
    return "position/" + runId + "/";
  }

  private static Key createKey(String sort) {
    return PARTITION.withSort(sort.getBytes(StandardCharsets.UTF_8));
  }

  private static List<VersionedValue> scanRows(ReadView view, String prefix) {
    List<VersionedValue> rows = new ArrayList<>();
    Optional<ScanQuery> query =
        Optional.of(ScanQuery.of(PARTITION).withPrefix(prefix.getBytes(StandardCharsets.UTF_8)));
    while (query.isPresent()) {
      ScanPage page = view.scan(query.get());
      rows.addAll(page.rows());
      query = page.continuation();
    }
    return rows;
  }
}
