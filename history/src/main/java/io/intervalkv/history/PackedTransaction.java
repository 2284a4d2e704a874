package io.intervalkv.history;

import io.intervalkv.history.TransactionRecord.Add;
import io.intervalkv.history.TransactionRecord.Outcome;
import io.intervalkv.history.TransactionRecord.Read;
import io.intervalkv.history.TransactionRecord.Scan;
import io.intervalkv.history.TransactionRecord.Write;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link TransactionRecord} without an object per read and write, for large histories. */
final class PackedTransaction {
  private static final int READ_FIELD_COUNT = 4;
  private static final int WRITE_FIELD_COUNT = 2;

  final long id;
  final long sessionId;
  final long startTime;
  final long endTime;
  private final long[] readFields;
  private final long[] writeFields;

  /** The indexes of the writes that put a counter; null if there is none. */
  private @Nullable BitSet counterWrites;

  final List<Add> adds;
  final List<Scan> scans;
  Outcome outcome;
  long commitVersion;

  /** The time at which the commit was acknowledged, or {@link TransactionRecord#NEVER}. */
  final long acknowledgementTime;

  PackedTransaction(TransactionRecord record) {
    id = record.id();
    sessionId = record.sessionId();
    startTime = record.startTime();
    endTime = record.endTime();
    outcome = record.outcome();
    commitVersion = record.commitVersion();
    acknowledgementTime = outcome == Outcome.COMMITTED ? endTime : TransactionRecord.NEVER;
    adds = List.copyOf(record.adds());
    scans = List.copyOf(record.scans());
    readFields = new long[record.reads().size() * READ_FIELD_COUNT];
    int offset = 0;
    for (Read read : record.reads()) {
      readFields[offset++] = read.key();
      readFields[offset++] = read.isCounter() ? ~read.writeVersion() : read.writeVersion();
      readFields[offset++] = read.valueId();
      readFields[offset++] = Math.max(startTime, read.startTime());
    }
    writeFields = new long[record.writes().size() * WRITE_FIELD_COUNT];
    offset = 0;
    for (Write write : record.writes()) {
      if (write.isCounter()) {
        counterWrites = counterWrites == null ? new BitSet() : counterWrites;
        counterWrites.set(offset / WRITE_FIELD_COUNT);
      }
      writeFields[offset++] = write.key();
      writeFields[offset++] = write.valueId();
    }
  }

  List<Read> unpackReads() {
    List<Read> reads = new ArrayList<>(readFields.length / READ_FIELD_COUNT);
    for (int offset = 0; offset < readFields.length; offset += READ_FIELD_COUNT) {
      long versionField = readFields[offset + 1];
      reads.add(
          new Read(
              readFields[offset],
              versionField < 0 ? ~versionField : versionField,
              readFields[offset + 2],
              readFields[offset + 3],
              versionField < 0));
    }
    return reads;
  }

  List<Write> unpackWrites() {
    List<Write> writes = new ArrayList<>(writeFields.length / WRITE_FIELD_COUNT);
    for (int offset = 0; offset < writeFields.length; offset += WRITE_FIELD_COUNT) {
      writes.add(
          new Write(
              writeFields[offset],
              writeFields[offset + 1],
              counterWrites != null && counterWrites.get(offset / WRITE_FIELD_COUNT)));
    }
    return writes;
  }

  @Override
  public String toString() {
    return "transaction " + id + (commitVersion > 0 ? " (committed at " + commitVersion + ")" : "");
  }
}
