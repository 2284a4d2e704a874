package io.intervalkv.backup;

import io.intervalkv.client.ReadView;
import io.intervalkv.client.ScanPage;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.Value;
import io.intervalkv.client.tooling.RestoreRun;
import io.intervalkv.protocol.Key;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * An import that has started. The cluster stores it as a row, so every process can see that the
 * data is incomplete.
 *
 * @param operation "import", or "restore" for a restore that release 0.1.0 left incomplete
 * @param path the absolute path of the input
 * @param contentId identifies the content of the input, which a resumed run must not change
 * @param runId distinguishes this job from earlier ones with the same input
 */
public record WriteJob(String operation, String path, String contentId, String runId) {
  private static final String JOB_PREFIX = "job/";
  private static final Key PARTITION = Key.of("state").withNamespace(RestoreRun.PROGRESS_NAMESPACE);

  static WriteJob createImport(Path file, String contentId) {
    return new WriteJob("import", formatPath(file), contentId, UUID.randomUUID().toString());
  }

  static String formatPath(Path input) {
    return input.toAbsolutePath().normalize().toString();
  }

  /** Returns the jobs that are incomplete. */
  public static List<WriteJob> listJobs(ReadView view) {
    List<WriteJob> jobs = new ArrayList<>();
    Optional<ScanQuery> query = Optional.of(createQuery(JOB_PREFIX));
    while (query.isPresent()) {
      ScanPage page = view.scan(query.get());
      page.rows().forEach(row -> jobs.add(decodeJob(row.value().orElseThrow())));
      query = page.continuation();
    }
    return jobs;
  }

  static Optional<WriteJob> readJob(ReadView view, Key key) {
    return view.get(key).map(WriteJob::decodeJob);
  }

  boolean isRestore() {
    return operation.equals("restore");
  }

  String describeJob() {
    return "incomplete " + operation + " of " + path;
  }

  static boolean isJobKey(Key key) {
    return key.isInSamePartition(PARTITION);
  }

  /** Returns the key of the job while it is incomplete. */
  Key getKey() {
    return createKey(JOB_PREFIX + operation + (isRestore() ? "" : path));
  }

  /** Returns the key that holds the latest import of this content, if that is complete. */
  Key getCompletionKey() {
    return createKey("complete/" + contentId);
  }

  Value encodeJob() {
    return new Value.Bytes(JsonFiles.GSON.toJson(this).getBytes(StandardCharsets.UTF_8));
  }

  private static WriteJob decodeJob(byte[] value) {
    return JsonFiles.GSON.fromJson(new String(value, StandardCharsets.UTF_8), WriteJob.class);
  }

  static Key createKey(String sort) {
    return PARTITION.withSort(sort.getBytes(StandardCharsets.UTF_8));
  }

  static ScanQuery createQuery(String prefix) {
    return ScanQuery.of(PARTITION).withPrefix(prefix.getBytes(StandardCharsets.UTF_8));
  }
}
