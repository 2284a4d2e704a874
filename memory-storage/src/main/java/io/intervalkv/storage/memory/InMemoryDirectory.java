package io.intervalkv.storage.memory;

import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.file.StorageFile;
import io.intervalkv.storage.file.StorageIoException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A simulated directory with a page cache and injectable faults. One seed and one sequence of calls
 * give one result. Not thread-safe. A killed process needs no call: its writes stay in the cache.
 */
public final class InMemoryDirectory implements StorageDirectory {
  /** The operations that fail. */
  public enum Fault {
    /** Creating a file and extending a file fail. */
    DISK_FULL,
    /** Syncs fail. As on Linux, the affected writes stay readable but may never become durable. */
    SYNC_ERROR,
    /** Every operation that modifies or syncs fails. A failed write may be partial. */
    IO_ERROR
  }

  private enum Operation {
    ALLOCATE,
    MODIFY,
    SYNC
  }

  /** An atomic creation or rename, or a deletion if {@code newName} is null. */
  private record NameChange(InMemoryInode inode, @Nullable String newName) {
    void applyTo(Map<String, InMemoryInode> files) {
      files.values().remove(inode);
      if (newName != null) {
        files.put(newName, inode);
      }
    }
  }

  private final SplittableRandom random;
  private final TreeMap<String, InMemoryInode> files = new TreeMap<>();
  private final TreeMap<String, InMemoryInode> durableFiles = new TreeMap<>();
  private final List<NameChange> unsyncedChanges = new ArrayList<>();
  private @Nullable InMemoryInode lastWrittenInode;
  private int lastWriteOffset;
  private int powerLossCount;
  private @Nullable Fault fault;
  private int operationCountUntilFault;
  private long readBytes;

  public InMemoryDirectory(long seed) {
    random = new SplittableRandom(seed);
  }

  /**
   * Loses, keeps or tears each unsynced write by sector, keeps a random subset of the unsynced
   * directory changes, and invalidates all open files.
   */
  public void simulatePowerLoss() {
    for (NameChange change : unsyncedChanges) {
      if (random.nextBoolean()) {
        change.applyTo(durableFiles);
      }
    }
    unsyncedChanges.clear();
    files.clear();
    files.putAll(durableFiles);
    files.values().forEach(inode -> inode.simulatePowerLoss(random));
    powerLossCount++;
  }

  /** Returns an independent, fully durable copy of the visible files, as a backup would hold. */
  public InMemoryDirectory copyBlocks() {
    InMemoryDirectory copy = new InMemoryDirectory(random.nextLong());
    files.forEach((name, inode) -> copy.files.put(name, inode.copyInode()));
    copy.durableFiles.putAll(copy.files);
    return copy;
  }

  /** Changes one byte, in the page cache and on the disk. */
  public void corruptByte(String name, long fileOffset) {
    getInode(name).corruptByte(Math.toIntExact(fileOffset), random.nextInt(1, 256));
  }

  /** Is like {@link #corruptByte}, but inverts only the bit at {@code bitIndex}. */
  public void flipBit(String name, long fileOffset, int bitIndex) {
    getInode(name).corruptByte(Math.toIntExact(fileOffset), 1 << bitIndex);
  }

  /** Makes each read of one byte fail, for as long as its file exists. */
  public void makeUnreadable(String name, long fileOffset) {
    getInode(name).unreadableOffset = fileOffset;
  }

  /** Inverts one bit in the first byte of the latest synced write, which must exist. */
  public void flipBitOfLastWrite() {
    Objects.requireNonNull(lastWrittenInode).corruptByte(lastWriteOffset, 1);
  }

  /** Changes the first byte of the latest synced write, unless a power loss has removed it. */
  public void corruptLastWrite() {
    if (lastWrittenInode != null && lastWriteOffset < lastWrittenInode.getSizeBytes()) {
      lastWrittenInode.corruptByte(lastWriteOffset, random.nextInt(1, 256));
    }
  }

  /** Zeroes the file of the latest synced write, from {@code precedingBytes} before that write. */
  public void eraseLastWrite(int precedingBytes) {
    if (lastWrittenInode != null) {
      lastWrittenInode.eraseFrom(Math.max(0, lastWriteOffset - precedingBytes));
    }
  }

  /**
   * Lets {@code successCount} more of the operations that {@code fault} affects succeed, and fails
   * all later ones until {@link #clearFault}.
   */
  public void injectFault(Fault fault, int successCount) {
    this.fault = fault;
    operationCountUntilFault = successCount;
  }

  public void clearFault() {
    fault = null;
  }

  /** Returns the total size of all reads of its files. */
  public long getReadBytes() {
    return readBytes;
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public StorageFile createFile(String name) {
    checkFault(Operation.ALLOCATE, name, () -> {});
    InMemoryInode inode = new InMemoryInode();
    changeName(new NameChange(inode, name));
    return new OpenFile(name, inode);
  }

  @Override
  public StorageFile openFile(String name) {
    return new OpenFile(name, getInode(name));
  }

  @Override
  public void renameFile(String sourceName, String targetName) {
    checkFault(Operation.MODIFY, sourceName, () -> {});
    changeName(new NameChange(getInode(sourceName), targetName));
  }

  @Override
  public void deleteFile(String name) {
    checkFault(Operation.MODIFY, name, () -> {});
    changeName(new NameChange(getInode(name), null));
  }

  @Override
  public void syncDirectory() {
    checkFault(Operation.SYNC, ".", () -> {});
    unsyncedChanges.clear();
    durableFiles.clear();
    durableFiles.putAll(files);
  }

  @Override
  public String describeFile(String name) {
    return "memory:" + name;
  }

  private void changeName(NameChange change) {
    change.applyTo(files);
    unsyncedChanges.add(change);
  }

  private InMemoryInode getInode(String name) {
    InMemoryInode inode = files.get(name);
    if (inode == null) {
      throw new StorageIoException(describeFile(name) + " does not exist");
    }
    return inode;
  }

  /** Runs {@code partialEffect} and throws if the injected fault fails {@code operation}. */
  private void checkFault(Operation operation, String name, Runnable partialEffect) {
    if (fault == null) {
      return;
    }
    boolean isAffected =
        switch (fault) {
          case DISK_FULL -> operation == Operation.ALLOCATE;
          case SYNC_ERROR -> operation == Operation.SYNC;
          case IO_ERROR -> true;
        };
    if (!isAffected) {
      return;
    }
    if (operationCountUntilFault > 0) {
      operationCountUntilFault--;
      return;
    }
    partialEffect.run();
    throw new StorageIoException("injected " + fault + " on " + describeFile(name));
  }

  private final class OpenFile implements StorageFile {
    private final String name;
    private final InMemoryInode inode;
    private final int powerLossCountAtOpen = powerLossCount;
    private int writeOffset;
    private boolean isClosed;

    OpenFile(String name, InMemoryInode inode) {
      this.name = name;
      this.inode = inode;
    }

    @Override
    public long getSizeBytes() {
      requireOpen();
      return inode.getSizeBytes();
    }

    @Override
    public void readBytes(long fileOffset, byte[] destination, int offset, int length) {
      if (fileOffset + length > getSizeBytes()) {
        throw new StorageIoException(
            describeFile(name) + " ends before offset " + (fileOffset + length));
      }
      if (inode.unreadableOffset >= fileOffset && inode.unreadableOffset < fileOffset + length) {
        throw new StorageIoException("injected read error on " + describeFile(name));
      }
      inode.readBytes(Math.toIntExact(fileOffset), destination, offset, length);
      readBytes += length;
    }

    @Override
    public void writeBytes(long fileOffset, byte[] source, int offset, int length) {
      int startOffset = Math.toIntExact(fileOffset);
      checkFault(
          fileOffset + length > getSizeBytes() ? Operation.ALLOCATE : Operation.MODIFY,
          name,
          () -> inode.writeBytes(startOffset, source, offset, random.nextInt(length + 1)));
      inode.writeBytes(startOffset, source, offset, length);
      writeOffset = startOffset;
    }

    @Override
    public void syncData() {
      requireOpen();
      checkFault(Operation.SYNC, name, () -> inode.syncPartially(random));
      inode.syncData();
      lastWrittenInode = inode;
      lastWriteOffset = writeOffset;
    }

    @Override
    public void close() {
      isClosed = true;
    }

    private void requireOpen() {
      if (isClosed || powerLossCountAtOpen != powerLossCount) {
        throw new StorageIoException(describeFile(name) + " was closed or lost power");
      }
    }
  }
}
