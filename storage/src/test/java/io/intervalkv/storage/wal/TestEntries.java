package io.intervalkv.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.raft.LogEntry;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Creates and compares entries whose payload follows from their position. */
final class TestEntries {
  private TestEntries() {}

  static LogEntry createEntry(long index, long term, int payloadBytes) {
    byte[] payload = new byte[payloadBytes];
    new SplittableRandom(index * 1_000_003 + term).nextBytes(payload);
    return new LogEntry(
        index, term, (index % 3 == 0) ? LogEntry.Type.MEMBERSHIP : LogEntry.Type.COMMAND, payload);
  }

  static void assertSameEntries(List<LogEntry> actual, List<LogEntry> expected) {
    assertThat(describeEntries(actual)).isEqualTo(describeEntries(expected));
  }

  private static List<String> describeEntries(List<LogEntry> entries) {
    return entries.stream()
        .map(
            entry ->
                entry.getPosition() + " " + entry.type() + " " + Arrays.hashCode(entry.payload()))
        .toList();
  }
}
