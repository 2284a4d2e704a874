package io.intervalkv.storage.wal;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.raft.HardState;
import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.storage.file.Checksums;
import io.intervalkv.storage.file.StorageFile;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.zip.CRC32;

/** The encoding and the replay of the records inside a batch. See docs/storage.md. */
final class LogRecords {
  /** The ordinals are part of the log format. */
  private enum RecordType {
    ENTRY,
    HARD_STATE,
    RESET,
    LAST_POSITION,
    REMOVE_GROUP,
    INCARNATION,
    WITNESSED_POSITION,
    CHECK_STATE,
    /** Follows the hard state that it belongs to. */
    VOTE_FLOOR,
    /** An entry of a group's copy, which has no effect before {@link #ADOPT_COPY}. */
    COPIED_ENTRY,
    /** Follows the group's last position. */
    ADOPT_COPY,
    /** The {@link BatchSummary} that ends with the preceding batch of the same segment. */
    PREVIOUS_SUMMARY,
    /** The last record of a batch: the CRC-32 of its records, for {@link BitCorrection}. */
    SECOND_CHECKSUM,
    /** Is like {@link #ENTRY}, with a {@link CompressedPayload}. */
    COMPRESSED_ENTRY,
    /** An {@link IndexPage} of earlier entries of a group, or of its copy. */
    INDEX_PAGE
  }

  private static final RecordType[] RECORD_TYPES = RecordType.values();
  private static final Set<RecordType> ENTRY_RECORD_TYPES =
      Set.of(RecordType.ENTRY, RecordType.COPIED_ENTRY, RecordType.COMPRESSED_ENTRY);
  private static final LogEntry.Type[] ENTRY_TYPES = LogEntry.Type.values();

  /** Selects the entry records that a replay applies. */
  interface EntryFilter {
    boolean isIntact(long address, int recordSize);

    /** Returns whether the payload of an intact, compressed entry can be restored. */
    default boolean isRestorable(long address, int recordSize, int groupId, long index) {
      return true;
    }
  }

  private LogRecords() {}

  /**
   * Writes an entry. With {@code previousTerm}, recovery can check the term at the applied position
   * after that entry's segment is gone. The record has its own checksum, so that a read for a
   * follower need not load the whole batch.
   */
  static void writeEntry(BinaryWriter writer, int groupId, LogEntry entry, long previousTerm) {
    writeEntry(writer, RecordType.ENTRY, groupId, entry, previousTerm);
  }

  static void writeCopiedEntry(
      BinaryWriter writer, int groupId, LogEntry entry, long previousTerm) {
    writeEntry(writer, RecordType.COPIED_ENTRY, groupId, entry, previousTerm);
  }

  /** Replaces the entries of {@code group} with its copied ones. */
  static void writeAdoption(BinaryWriter writer, int groupId, GroupLog group) {
    // The originals, and the first checkpoint that would replace them, may not precede this batch.
    writeGroupState(writer, groupId, group);
    writer.writeEnum(RecordType.ADOPT_COPY);
    writer.writeVarLong(groupId);
  }

  private static void writeEntry(
      BinaryWriter writer, RecordType type, int groupId, LogEntry entry, long previousTerm) {
    int start = startEntry(writer, type, groupId, entry, previousTerm);
    writer.writeBytes(entry.payload());
    finishEntry(writer, start);
  }

  /** Is like {@link #writeEntry}, but {@code payloadWriter} appends a {@link CompressedPayload}. */
  static void writeCompressedEntry(
      BinaryWriter writer, int groupId, LogEntry entry, long previousTerm, Runnable payloadWriter) {
    int start = startEntry(writer, RecordType.COMPRESSED_ENTRY, groupId, entry, previousTerm);
    // The addresses in the payload are fixed before its size is known, so that has a fixed width.
    int sizeOffset = writer.getSize();
    writer.writeInt(0);
    payloadWriter.run();
    int sizeBytes = writer.getSize() - sizeOffset - Integer.BYTES;
    writer.setInt(
        sizeOffset, Integer.reverseBytes(Integer.expand(sizeBytes, 0x7F7F7F7F) | 0x808080));
    finishEntry(writer, start);
  }

  /** Returns the offset of the record. */
  private static int startEntry(
      BinaryWriter writer, RecordType type, int groupId, LogEntry entry, long previousTerm) {
    int start = writer.getSize();
    writePosition(writer, type, groupId, entry.index(), entry.term());
    writer.writeVarLong(previousTerm);
    writer.writeEnum(entry.type());
    return start;
  }

  private static void finishEntry(BinaryWriter writer, int start) {
    writer.writeInt(Checksums.computeCrc32c(writer.getBuffer(), start, writer.getSize() - start));
  }

  /** Checks the entry record at {@code offset}. */
  static boolean hasValidChecksum(byte[] bytes, int offset, int recordSize) {
    int checkedBytes = recordSize - Integer.BYTES;
    return new BinaryReader(bytes, offset + checkedBytes, Integer.BYTES).readInt()
        == Checksums.computeCrc32c(bytes, offset, checkedBytes);
  }

  /** Verifies and decodes the record of the entry at {@code index} of {@code groupId}. Blocks. */
  static LogEntry readEntry(
      StorageFile file,
      SegmentReader fileReader,
      long fileOffset,
      int recordSize,
      int groupId,
      long index) {
    int offset = fileReader.loadRange(fileOffset, recordSize);
    BinaryReader reader =
        new BinaryReader(fileReader.getBuffer(), offset, recordSize - Integer.BYTES);
    RecordType type =
        hasValidChecksum(fileReader.getBuffer(), offset, recordSize)
            ? reader.readEnum(RECORD_TYPES)
            : null;
    if (type == null
        || !ENTRY_RECORD_TYPES.contains(type)
        || reader.readVarInt() != groupId
        || reader.readVarLong() != index) {
      throw new MalformedDataException(
          "the record of entry " + index + " of group " + groupId + " is damaged");
    }
    long term = reader.readVarLong();
    reader.readVarLong(); // previousTerm
    LogEntry.Type entryType = reader.readEnum(ENTRY_TYPES);
    byte[] payload = reader.readBytes();
    if (type == RecordType.COMPRESSED_ENTRY) {
      long payloadOffset = fileOffset + reader.getPosition() - payload.length - offset;
      payload = CompressedPayload.restorePayload(payload, file, payloadOffset);
    }
    return new LogEntry(index, term, entryType, payload);
  }

  /** Has its own checksum, like an entry, so that its damage affects no other record. */
  static void writeIndexPage(BinaryWriter writer, int groupId, byte[] encodedPage) {
    int start = writer.getSize();
    writer.writeEnum(RecordType.INDEX_PAGE);
    writer.writeVarLong(groupId);
    writer.writeBytes(encodedPage);
    finishEntry(writer, start);
  }

  /** Verifies and decodes the record of a page of {@code groupId}. */
  static IndexPage readIndexPage(byte[] record, int groupId, long recordAddress) {
    BinaryReader reader = new BinaryReader(record, 0, record.length - Integer.BYTES);
    if (!hasValidChecksum(record, 0, record.length)
        || reader.readEnum(RECORD_TYPES) != RecordType.INDEX_PAGE
        || reader.readVarInt() != groupId) {
      throw new MalformedDataException("an index page of group " + groupId + " is damaged");
    }
    return IndexPage.decode(reader.readBytes(), recordAddress);
  }

  static void writeHardState(BinaryWriter writer, int groupId, HardState state) {
    writer.writeEnum(RecordType.HARD_STATE);
    writer.writeVarLong(groupId);
    writer.writeVarLong(state.term());
    writer.writeVarLong(state.votedFor());
    if (state.voteFloorTerm() != 0) {
      writer.writeEnum(RecordType.VOTE_FLOOR);
      writer.writeVarLong(groupId);
      writer.writeVarLong(state.voteFloorTerm());
    }
  }

  static void writeReset(BinaryWriter writer, int groupId, LogPosition position) {
    writePosition(writer, RecordType.RESET, groupId, position.index(), position.term());
  }

  static void writeRemoveGroup(BinaryWriter writer, int groupId) {
    writer.writeEnum(RecordType.REMOVE_GROUP);
    writer.writeVarLong(groupId);
  }

  static void writeIncarnation(BinaryWriter writer, long incarnation) {
    writer.writeEnum(RecordType.INCARNATION);
    writer.writeVarLong(incarnation);
  }

  static void writeCheckState(BinaryWriter writer, byte[] checkState) {
    writer.writeEnum(RecordType.CHECK_STATE);
    writer.writeBytes(checkState);
  }

  static void writePreviousSummary(BinaryWriter writer, BatchSummary summary) {
    writer.writeEnum(RecordType.PREVIOUS_SUMMARY);
    summary.encode(writer);
  }

  /** Writes the last record of a batch, and returns the offset for {@link #setSecondChecksum}. */
  static int reserveSecondChecksum(BinaryWriter batch) {
    batch.writeEnum(RecordType.SECOND_CHECKSUM);
    batch.writeInt(0);
    return batch.getSize() - Integer.BYTES;
  }

  static void setSecondChecksum(BinaryWriter batch, int checksumOffset) {
    batch.setInt(checksumOffset, computeSecondChecksum(batch.getBuffer(), checksumOffset));
  }

  /** Its polynomial must differ from that of the batch's and the entries' CRC-32C. */
  static int computeSecondChecksum(byte[] batch, int checksumOffset) {
    CRC32 checksum = new CRC32();
    checksum.update(batch, BatchFormat.HEADER_BYTES, checksumOffset - BatchFormat.HEADER_BYTES);
    return (int) checksum.getValue();
  }

  /** Writes the positions that have advanced since they were last written. */
  static void writeNewWitnessedPositions(BinaryWriter writer, LogState state) {
    for (int index = 0; index < state.witnessedPositions.size(); index++) {
      WitnessedPosition witnessed = state.witnessedPositions.get(index);
      if (!witnessed.isLogged) {
        writeWitnessedPosition(writer, witnessed);
      }
    }
  }

  private static void writeWitnessedPosition(BinaryWriter writer, WitnessedPosition witnessed) {
    writer.writeEnum(RecordType.WITNESSED_POSITION);
    writer.writeVarLong(witnessed.peerId);
    witnessed.getPosition().encode(writer);
    witnessed.isLogged = true;
  }

  /** Repeats all of {@code state} except the entries, so that earlier segments can be recycled. */
  static void writeCheckpoint(BinaryWriter writer, LogState state) {
    writeIncarnation(writer, state.incarnation);
    writeCheckState(writer, state.checkState);
    state.witnessedPositions.forEach(witnessed -> writeWitnessedPosition(writer, witnessed));
    state.groups.forEach((groupId, group) -> writeGroupState(writer, groupId, group));
  }

  private static void writeGroupState(BinaryWriter writer, int groupId, GroupLog group) {
    writeHardState(writer, groupId, group.hardState);
    LogPosition last = group.getLastPosition();
    writePosition(writer, RecordType.LAST_POSITION, groupId, last.index(), last.term());
  }

  /**
   * Applies the records in {@code reader}, which start at {@code startAddress}, to {@code state}.
   */
  static void replayRecords(
      BinaryReader reader, long startAddress, LogState state, EntryFilter filter) {
    long endAddress = startAddress + reader.getRemainingBytes();
    while (reader.hasRemaining()) {
      long address = endAddress - reader.getRemainingBytes();
      RecordType type = reader.readEnum(RECORD_TYPES);
      switch (type) {
        case ENTRY, COPIED_ENTRY, COMPRESSED_ENTRY ->
            replayEntry(reader, address, endAddress, state, filter, type);
        case INDEX_PAGE -> replayIndexPage(reader, address, endAddress, state, filter);
        case ADOPT_COPY -> replayAdoption(state.getOrCreateGroup(reader.readVarInt()));
        case HARD_STATE -> {
          GroupLog group = state.getOrCreateGroup(reader.readVarInt());
          group.hardState = new HardState(reader.readVarLong(), reader.readVarInt());
        }
        case VOTE_FLOOR -> {
          GroupLog group = state.getOrCreateGroup(reader.readVarInt());
          group.hardState =
              new HardState(
                  group.hardState.term(), group.hardState.votedFor(), reader.readVarLong());
        }
        case RESET -> {
          GroupLog group = state.getOrCreateGroup(reader.readVarInt());
          group.resetTo(readPosition(reader));
          group.isEndKnown = true;
        }
        case LAST_POSITION -> {
          GroupLog group = state.getOrCreateGroup(reader.readVarInt());
          LogPosition position = readPosition(reader);
          group.isEndKnown = true;
          // They differ only if all of the group's entries were in recycled segments, or after
          // damage.
          if (!position.equals(group.getLastPosition())) {
            group.resetTo(position);
          }
        }
        case REMOVE_GROUP -> state.groups.remove(reader.readVarInt());
        case INCARNATION -> state.incarnation = reader.readVarLong();
        case WITNESSED_POSITION ->
            state
                .getOrCreateWitnessedPosition(reader.readVarInt())
                .advanceTo(DurablePosition.decode(reader));
        case CHECK_STATE -> state.checkState = reader.readBytes();
        case PREVIOUS_SUMMARY -> state.previousSummary = BatchSummary.decode(reader);
        case SECOND_CHECKSUM -> state.secondChecksum = OptionalInt.of(reader.readInt());
      }
    }
  }

  /** The originals and the copy are equal, so the one that reaches further back is kept. */
  private static void replayAdoption(GroupLog group) {
    GroupLog copy = group.copy;
    group.copy = null;
    if (copy != null
        && copy.getLastPosition().equals(group.getLastPosition())
        && copy.getBaseIndex() <= group.getBaseIndex()) {
      group.adoptEntries(copy);
    }
  }

  private static void replayIndexPage(
      BinaryReader reader, long address, long endAddress, LogState state, EntryFilter filter) {
    GroupLog group = state.groups.get(reader.readVarInt());
    byte[] encodedPage = reader.readBytes();
    reader.skipBytes(Integer.BYTES);
    int recordSize = (int) (endAddress - reader.getRemainingBytes() - address);
    if (filter.isIntact(address, recordSize) && group != null) {
      IndexPage page = IndexPage.decode(encodedPage, address);
      group.evictPage(page, address, recordSize);
      if (group.copy != null) {
        group.copy.evictPage(page, address, recordSize);
      }
    }
  }

  private static void replayEntry(
      BinaryReader reader,
      long address,
      long endAddress,
      LogState state,
      EntryFilter filter,
      RecordType type) {
    int groupId = reader.readVarInt();
    long index = reader.readVarLong();
    long term = reader.readVarLong();
    long previousTerm = reader.readVarLong();
    reader.readEnum(ENTRY_TYPES);
    int storedSize = reader.readVarInt();
    BinaryReader payload = reader.duplicate();
    reader.skipBytes(storedSize);
    reader.skipBytes(Integer.BYTES);
    int recordSize = (int) (endAddress - reader.getRemainingBytes() - address);
    if (!filter.isIntact(address, recordSize)) {
      GroupLog damagedGroup = state.groups.get(groupId);
      // The id may itself be damaged, unless the record's position belongs to that group.
      (damagedGroup != null && damagedGroup.canAppendAt(index, previousTerm)
              ? List.of(damagedGroup)
              : state.groups.values())
          .forEach(group -> group.isEndKnown = false);
      return;
    }
    if (index < 1 || index == Long.MAX_VALUE) {
      throw new MalformedDataException("entry has the index " + index);
    }
    GroupLog group = state.getOrCreateGroup(groupId);
    if (type == RecordType.COPIED_ENTRY) {
      if (group.copy == null) {
        group.copy = new GroupLog();
      }
      group = group.copy;
    }
    group.isEndKnown = true;
    boolean isCompressed = type == RecordType.COMPRESSED_ENTRY;
    if (isCompressed && !filter.isRestorable(address, recordSize, groupId, index)) {
      // The record still shows its position, so the loss concerns no other group.
      group.resetTo(new LogPosition(index, term));
      return;
    }
    if (!group.canAppendAt(index, previousTerm)) {
      // The preceding entry was in a recycled segment, or is damaged.
      group.resetTo(new LogPosition(index - 1, previousTerm));
    }
    group.addEntry(
        index,
        term,
        address,
        recordSize,
        isCompressed ? CompressedPayload.readPayloadSize(payload) : storedSize);
  }

  private static void writePosition(
      BinaryWriter writer, RecordType type, int groupId, long index, long term) {
    writer.writeEnum(type);
    writer.writeVarLong(groupId);
    writer.writeVarLong(index);
    writer.writeVarLong(term);
  }

  private static LogPosition readPosition(BinaryReader reader) {
    long index = reader.readVarLong();
    if (index < 0 || index == Long.MAX_VALUE) {
      throw new MalformedDataException("log position has the index " + index);
    }
    return new LogPosition(index, reader.readVarLong());
  }
}
