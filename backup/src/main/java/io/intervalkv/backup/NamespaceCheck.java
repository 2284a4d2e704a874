package io.intervalkv.backup;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.PinnedSnapshot;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Collects the namespaces of an import. If they are empty, no key needs a comparison. */
final class NamespaceCheck {
  private static final int MAX_NAMESPACE_COUNT = 1000;
  private static final Duration PIN_DURATION = Duration.ofMinutes(1);

  /** One request of this check takes about as long as the comparison of this many rows. */
  private static final int ROWS_PER_REQUEST = 100;

  private final Set<String> namespaces = new HashSet<>();
  private long rowCount;

  void addRow(Row row) {
    rowCount++;
    if (namespaces.size() <= MAX_NAMESPACE_COUNT) {
      namespaces.add(row.key().getNamespace());
    }
  }

  /** Returns false only if a fresh snapshot has no row in the namespaces of the added rows. */
  boolean mayHaveRows(Database database) {
    long requestCount = (long) namespaces.size() * database.getClusterMap().getDataShards().size();
    if (namespaces.size() > MAX_NAMESPACE_COUNT || requestCount * ROWS_PER_REQUEST >= rowCount) {
      return true;
    }
    try (PinnedSnapshot snapshot = database.pinSnapshot(PIN_DURATION)) {
      return namespaces.stream()
          .flatMap(namespace -> snapshot.createCursors(namespace).stream())
          .map(cursor -> snapshot.readPage(cursor, 1))
          .anyMatch(page -> !page.rows().isEmpty() || page.nextCursor().isPresent());
    } catch (DatabaseException _) {
      // The comparison needs no pin, and has its own retries.
      return true;
    }
  }
}
