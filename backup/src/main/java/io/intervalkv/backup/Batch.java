package io.intervalkv.backup;

import java.util.List;

/** The rows that move one sequence of an input from the position {@code start} to {@code end}. */
record Batch(int sequenceIndex, long start, long end, List<Row> rows) {}
