package io.intervalkv.backup;

import io.intervalkv.protocol.Key;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The lines of one sequence of an import whose numbers are in {@code (start, end]}. */
record ImportBatch(int sequenceIndex, long start, long end, List<ImportBatch.Line> lines) {
  record Line(long number, Row row) {}

  Batch createBatch() {
    return new Batch(sequenceIndex, start, end, lines.stream().map(Line::row).toList());
  }

  /** Returns this batch without the lines whose key has a later line in it. */
  ImportBatch removeRepeatedKeys() {
    Set<Key> seenKeys = new HashSet<>();
    List<Line> lastLines =
        lines.reversed().stream().filter(line -> seenKeys.add(line.row().key())).toList();
    return new ImportBatch(sequenceIndex, start, end, lastLines.reversed());
  }

  /** Returns the first {@code maxLineCount} lines, or this batch if it has no more. */
  ImportBatch getPrefix(int maxLineCount) {
    return lines.size() <= maxLineCount
        ? this
        : new ImportBatch(
            sequenceIndex,
            start,
            lines.get(maxLineCount - 1).number(),
            lines.subList(0, maxLineCount));
  }

  /** Returns the lines that follow {@code prefix}. */
  ImportBatch removePrefix(ImportBatch prefix) {
    return new ImportBatch(
        sequenceIndex, prefix.end, end, lines.subList(prefix.lines.size(), lines.size()));
  }
}
