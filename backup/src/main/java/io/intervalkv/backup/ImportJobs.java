package io.intervalkv.backup;

import io.intervalkv.client.ReadView;
import io.intervalkv.client.Transaction;
import java.util.List;
import java.util.Optional;

/** The transitions of the rows of import jobs. The content of its file identifies an import. */
final class ImportJobs {
  private ImportJobs() {}

  /** Throws if another incomplete import has the content or the path of {@code newJob}. */
  static WriteJob checkNewJob(ReadView view, WriteJob newJob) {
    Optional<WriteJob> storedJob = findIncompleteJob(view, newJob);
    if (storedJob.isPresent() && !storedJob.get().equals(newJob)) {
      throw TransferException.createUnfinishedRefusal(
          "the cluster has an " + storedJob.get().describeJob());
    }
    return newJob;
  }

  static WriteJob startJob(Transaction transaction, WriteJob job) {
    checkNewJob(transaction, job);
    // A repetition after an unknown outcome may find that another process has completed the job.
    if (!isComplete(transaction, job)) {
      transaction.restoreRow(job.getKey(), job.encodeJob());
      transaction.restoreRow(job.getCompletionKey(), null);
    }
    return job;
  }

  /** Returns the incomplete or complete job with the content of {@code template}. */
  static WriteJob requireStoredJob(ReadView view, WriteJob template) {
    return findIncompleteJob(view, template)
        .or(() -> WriteJob.readJob(view, template.getCompletionKey()))
        .orElseThrow(
            () ->
                new TransferException(
                    "the cluster has no import with the content of %s (%s), and nothing was written; start a new import without --resume"
                        .formatted(template.path(), template.contentId())));
  }

  static boolean isComplete(ReadView view, WriteJob job) {
    return WriteJob.readJob(view, job.getCompletionKey()).equals(Optional.of(job));
  }

  static void checkIncomplete(ReadView view, WriteJob job) {
    if (!WriteJob.readJob(view, job.getKey()).equals(Optional.of(job))) {
      throw TransferException.createTakeover();
    }
  }

  static WriteJob completeJob(Transaction transaction, WriteJob job) {
    if (!isComplete(transaction, job)) {
      checkIncomplete(transaction, job);
      transaction.restoreRow(job.getKey(), null);
      transaction.restoreRow(job.getCompletionKey(), job.encodeJob());
    }
    return job;
  }

  private static Optional<WriteJob> findIncompleteJob(ReadView view, WriteJob template) {
    List<WriteJob> jobs = WriteJob.listJobs(view);
    for (WriteJob job : jobs) {
      if (job.getKey().equals(template.getKey()) && !job.contentId().equals(template.contentId())) {
        throw new TransferException(
            "the cluster has an %s, whose input was %s, not %s; resume it with that input, or discard its progress with --abandon"
                .formatted(job.describeJob(), job.contentId(), template.contentId()));
      }
    }
    return jobs.stream().filter(job -> job.contentId().equals(template.contentId())).findFirst();
  }
}
