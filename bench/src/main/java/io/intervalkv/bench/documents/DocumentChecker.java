package io.intervalkv.bench.documents;

import io.intervalkv.bench.verification.Violations;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Checks each read and each commit against the newest revisions seen so far. Thread-safe. */
final class DocumentChecker {
  private static final int UNSEEN = -1;

  private final DocumentFormat format;
  private final int[] revisionNumbers;
  private final long[] writerIds;
  private final Violations violations = new Violations();

  DocumentChecker(DocumentFormat format, int groupCount) {
    this.format = format;
    revisionNumbers = new int[groupCount];
    writerIds = new long[groupCount];
    Arrays.fill(revisionNumbers, UNSEEN);
  }

  /** Returns the lowest revision number that a read which begins now may return. */
  synchronized int getMinRevisionNumber(DocumentGroup group) {
    return revisionNumbers[group.groupIndex()];
  }

  /**
   * Returns the common revision of {@code values}, or empty if they have none.
   *
   * @param minRevisionNumber from {@link #getMinRevisionNumber}, before the read began
   */
  Optional<Revision> checkRead(
      DocumentGroup group, int minRevisionNumber, List<Optional<byte[]>> values) {
    Set<Revision> revisions = new LinkedHashSet<>();
    for (int offset = 0; offset < group.documentCount(); offset++) {
      int documentIndex = group.firstDocumentIndex() + offset;
      Optional<byte[]> value = values.get(offset);
      Optional<Revision> revision =
          value.flatMap(bytes -> format.decodeRevision(documentIndex, bytes));
      if (revision.isEmpty()) {
        addViolation(
            "%s document: index %d"
                .formatted(value.isPresent() ? "corrupt" : "absent", documentIndex));
        return Optional.empty();
      }
      revisions.add(revision.get());
    }
    if (revisions.size() > 1) {
      addViolation("partial update: %s has %s".formatted(group, revisions));
      return Optional.empty();
    }
    Revision revision = revisions.iterator().next();
    if (revision.number() < minRevisionNumber) {
      addViolation(
          "stale read: %s has %s after revision %d was seen"
              .formatted(group, revision, minRevisionNumber));
    }
    addRevision(group, revision);
    return Optional.of(revision);
  }

  /** Records a revision that was read, or whose commit was acknowledged. */
  synchronized void addRevision(DocumentGroup group, Revision revision) {
    int index = group.groupIndex();
    if (revision.number() > revisionNumbers[index]) {
      revisionNumbers[index] = revision.number();
      writerIds[index] = revision.writerId();
    } else if (revision.number() == revisionNumbers[index]
        && revision.writerId() != writerIds[index]) {
      addViolation(
          "lost update: %s has %s, and the same number from writerId=%d"
              .formatted(group, revision, writerIds[index]));
    }
  }

  synchronized long getViolationCount() {
    return violations.getCount();
  }

  synchronized List<String> getViolationDescriptions() {
    return violations.getDescriptions();
  }

  private synchronized void addViolation(String description) {
    violations.addViolation(description);
  }
}
