package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.engine.DiskBudget;
import io.intervalkv.storage.engine.DiskSpace;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineSnapshot;
import io.intervalkv.storage.engine.EngineWriter;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.ScrubPosition;
import io.intervalkv.storage.file.ScrubStep;
import io.intervalkv.storage.file.StorageIoException;
import io.intervalkv.storage.file.local.DescriptorRetry;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A RocksDB database with one column family per {@link KeySpace} and no write-ahead log. Failures
 * are reported as {@link CorruptStorageException} or {@link StorageIoException}.
 */
public final class RocksDbEngine implements StorageEngine {
  /** A cached seek that meets more deleted entries fails like one that needs the disk. */
  private static final int MAX_CACHED_SKIP_COUNT = 64;

  static final String CURRENT_FILE_NAME = "CURRENT";

  /** Shorter than the second after which RocksDB retries a failed job. */
  private static final long ERROR_CHECK_INTERVAL_MILLIS = 250;

  /**
   * A missing file, and an unreadable sector. The Java binding lacks the subcodes of I/O errors.
   */
  private static final Pattern DAMAGE_MESSAGE =
      Pattern.compile("No such file or directory$|While (pread|reading file).*Input/output error$");

  /** A shorter write ends before it would delay an event loop, and a scan may wait for it. */
  private static final long MIN_JOB_BYTES = 1 << 20;

  private record Backlog(long sizeBytes, long excessTableCount) {}

  private final Path directory;
  private final RocksDbResources resources;
  private final DBOptions databaseOptions;
  private final List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
  private final List<ColumnFamilyHandle> columnFamilies = new ArrayList<>();
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final ReadOptions latestReadOptions = new ReadOptions();
  private final WriteBatchPool batchPool = new WriteBatchPool();
  private final Set<RocksDbSnapshot> openSnapshots = ConcurrentHashMap.newKeySet();
  private final CompactionThrottle throttle;
  private final FlushPacer flushPacer = new FlushPacer(System.nanoTime());
  private final RocksDB database;
  private final TableMerger tableMerger;
  final BlobCollector blobCollector;
  final RowCollector rowCollector;
  final RangeCollector rangeCollector;
  final CompactionGuard compactionGuard;
  private final LongSupplier usableBytes;
  private final @Nullable ReserveFile reserveFile;
  private final RocksDbCursor cachedCursor;
  private final BackgroundErrors backgroundErrors;

  /** Has two threads, so that the correction of a file delays no check of the free space. */
  private final ScheduledExecutorService errorChecker =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().daemon().name("rocksdb-errors").factory());

  private volatile boolean isReclamationUrgent;
  private volatile long nodeBytesPerSecond;
  private final FileScrubber scrubber;
  private final BitFlipCorrector corrector = new BitFlipCorrector();

  /**
   * Whether a file was corrected since the last {@link #correctDamage}. Guarded by {@link
   * #corrector}.
   */
  private boolean hasUnreportedCorrection;

  @SuppressWarnings("MustBeClosedChecker") // The cursor closes its arena.
  private RocksDbEngine(
      Path directory,
      RocksDbResources resources,
      LongSupplier usableBytes,
      @Nullable ReserveFile reserveFile) {
    this.usableBytes = usableBytes;
    this.reserveFile = reserveFile;
    this.directory = directory;
    this.resources = resources;
    backgroundErrors = new BackgroundErrors(this, resources.getJobPriorities());
    try {
      throttle = new CompactionThrottle();
    } catch (RocksDBException exception) {
      throw translateException("open", exception);
    }
    databaseOptions = resources.createDatabaseOptions();
    throttle.configureOptions(databaseOptions);
    databaseOptions.setListeners(List.of(backgroundErrors));
    for (KeySpace keySpace : KeySpace.values()) {
      byte[] name =
          keySpace == KeySpace.METADATA
              ? RocksDB.DEFAULT_COLUMN_FAMILY
              : keySpace.name().toLowerCase(Locale.ROOT).getBytes(StandardCharsets.US_ASCII);
      descriptors.add(
          new ColumnFamilyDescriptor(name, resources.createColumnFamilyOptions(keySpace)));
    }
    try {
      database = RocksDB.open(databaseOptions, directory.toString(), descriptors, columnFamilies);
    } catch (RocksDBException exception) {
      closeOptions();
      throw translateException("open", exception);
    }
    ReadOptions cachedOptions =
        new ReadOptions()
            .setPrefixSameAsStart(true)
            .setReadTier(ReadTier.BLOCK_CACHE_TIER)
            .setMaxSkippableInternalKeys(MAX_CACHED_SKIP_COUNT);
    cachedCursor = new RocksDbCursor(this, KeySpace.ROWS, cachedOptions, Arena.ofShared());
    blobCollector = new BlobCollector(this, database);
    tableMerger = new TableMerger(this, database);
    rowCollector = new RowCollector(this, database);
    rangeCollector = new RangeCollector(this, database);
    compactionGuard = new CompactionGuard(this, database, columnFamilies);
    scrubber = new FileScrubber(this, database, directory);
  }

  /** Opens or creates the database in {@code directory}, whose parent must exist. */
  public static RocksDbEngine openEngine(Path directory, RocksDbResources resources) {
    return openEngine(directory, resources, directory.toFile()::getUsableSpace);
  }

  static RocksDbEngine openEngine(
      Path directory, RocksDbResources resources, LongSupplier usableBytes) {
    return openEngine(directory, resources, usableBytes, null);
  }

  static RocksDbEngine openEngine(
      Path directory,
      RocksDbResources resources,
      LongSupplier usableBytes,
      @Nullable ReserveFile reserveFile) {
    RocksDbEngine engine = new RocksDbEngine(directory, resources, usableBytes, reserveFile);
    resources.registerDatabase();
    engine.blobCollector.startChecks();
    engine.rowCollector.startChecks();
    var _ =
        engine.errorChecker.scheduleWithFixedDelay(
            engine::checkBackgroundWork, 0, ERROR_CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    var _ =
        engine.errorChecker.scheduleWithFixedDelay(
            engine::checkCompactionDamage, 0, ERROR_CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    var _ =
        engine.errorChecker.scheduleWithFixedDelay(
            engine::extendReserveFile, 0, ERROR_CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    return engine;
  }

  void extendReserveFile() {
    if (reserveFile != null && !reserveFile.isComplete()) {
      reserveFile.extendFile(measureDiskBudget(), getLiveFileBytes());
    }
  }

  void deleteReserveFile() {
    if (reserveFile != null) {
      reserveFile.deleteFile();
    }
  }

  /** The copy that replaces a damaged database may lack space, so its compactions must resume. */
  private void checkCompactionDamage() {
    try {
      compactionGuard.expireSuspensions(System.nanoTime());
      for (ColumnFamilyHandle family : columnFamilies) {
        CorruptStorageException damage = backgroundErrors.takeDamage(family.getName());
        if (damage != null) {
          compactionGuard.suspendCompactions(family, System.nanoTime());
          correctAnyFile(damage);
        }
      }
    } catch (RocksDBException | RuntimeException exception) {
      backgroundErrors.stopDatabase(database, exception);
    }
  }

  private void checkBackgroundWork() {
    backgroundErrors.stopAfterFailure(database);
    try {
      DiskBudget budget = measureDiskBudget();
      throttle.setDiskBudget(budget);
      blobCollector.checkSpace(budget);
      updateCompactionRate();
      compactionGuard.checkSpace(budget, System.nanoTime());
      tableMerger.checkTables();
    } catch (RocksDBException | RuntimeException exception) {
      backgroundErrors.stopDatabase(database, exception);
    }
  }

  /** Returns the budget after a flush. The databases of a process may share one disk. */
  DiskBudget measureDiskBudget() {
    DiskSpace space = new DiskSpace(usableBytes.getAsLong(), directory.toFile().getTotalSpace());
    return new DiskBudget(space, Math.max(1, resources.getDatabaseCount()), nodeBytesPerSecond)
        .deductLoopBytes(getUnflushedBytes());
  }

  /** Returns the oldest file first. */
  List<File> listBlobFiles() throws RocksDBException {
    return scrubber.listLiveFiles().values().stream()
        .filter(path -> path.toString().endsWith(".blob"))
        .map(Path::toFile)
        .toList();
  }

  long getUnflushedBytes() {
    return sumProperty("rocksdb.cur-size-all-mem-tables");
  }

  /**
   * RocksDB applies the options before it writes them to a file, which nothing reads. So the change
   * also succeeds without free space or a free file descriptor.
   */
  void setOptions(ColumnFamilyHandle family, MutableColumnFamilyOptions options)
      throws RocksDBException {
    try {
      database.setOptions(family, options);
    } catch (RocksDBException exception) {
      if (!String.valueOf(exception.getMessage()).startsWith("Unable to persist options")) {
        throw exception;
      }
    }
  }

  /**
   * Deletes the compacted files that the closed database in {@code directory} had not deleted yet.
   * RocksDB resumes their deletion only after a successful open, which needs free space.
   */
  static void deleteTrashFiles(Path directory) {
    if (!Files.isDirectory(directory)) {
      return;
    }
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.trash")) {
      for (Path file : files) {
        Files.delete(file);
      }
    } catch (IOException exception) {
      throw new StorageIoException(
          "cannot delete the trash files of " + directory + ": " + exception, exception);
    }
  }

  @Override
  public void write(Consumer<EngineWriter> batch) {
    backgroundErrors.throwIfStopped();
    WriteBatch writeBatch = batchPool.acquireBatch();
    try (RocksDbWriter writer = new RocksDbWriter(this, writeBatch)) {
      batch.accept(writer);
      if (writeBatch.count() > 0) {
        flushPacer.reportWrite(writeBatch.getDataSize(), System.nanoTime());
        delayWrite(writeBatch.getDataSize(), updateCompactionRate());
        insertBatch(writeBatch);
        rowCollector.reportWrite(writeBatch.getDataSize());
        rowCollector.reportDeletions(writer.getDeletedRowCount());
        rangeCollector.reportRanges(writer.getDeletedRanges());
      }
      if (writer.hasLargeDeletions()) {
        blobCollector.reportDeletions();
      }
      if (writer.hasLargeRangeDeletion()) {
        blobCollector.checkSpace(measureDiskBudget());
        blobCollector.reportDeletedRange();
      }
    } catch (RocksDBException exception) {
      backgroundErrors.throwIfStopped();
      throw translateException("write", exception);
    } finally {
      batchPool.releaseBatch(writeBatch, /* maxRetainedBytes= */ resources.getMemtableBytes());
    }
  }

  private void insertBatch(WriteBatch batch) throws RocksDBException {
    if (batch.getDataSize() >= MIN_JOB_BYTES) {
      resources.getJobPriorities().startJob();
    }
    try {
      database.write(writeOptions, batch);
    } finally {
      resources.getJobPriorities().finishJob();
    }
  }

  @Override
  public Optional<DiskSpace> measureDiskSpace() {
    File file = directory.toFile();
    // Both sizes are 0 after an error.
    return Optional.of(new DiskSpace(file.getUsableSpace(), file.getTotalSpace()))
        .filter(space -> space.sizeBytes() > 0);
  }

  @Override
  public void setNodeWriteRate(long bytesPerSecond) {
    nodeBytesPerSecond = bytesPerSecond;
  }

  @Override
  public void setReclamationUrgent(boolean isUrgent) {
    blobCollector.setUrgent(isUrgent);
    isReclamationUrgent = isUrgent;
    try {
      updateCompactionRate();
      ColumnFamilyHandle family = getColumnFamily(KeySpace.ROWS);
      int tableCount = getTriggerTableCount(columnFamilies.indexOf(family));
      setOptions(family, resources.createRowCompactionOptions(isUrgent, tableCount));
    } catch (RocksDBException exception) {
      throw translateException("change of options", exception);
    }
  }

  @Override
  public boolean areCompactionsPaused() {
    return compactionGuard.isPaused();
  }

  @Override
  public boolean isReclaimingRanges() {
    return rangeCollector.isCollecting() || blobCollector.isReclaimingRanges();
  }

  private void delayWrite(long batchBytes, Backlog backlog) {
    if (compactionGuard.areCompactionsEnabled()) {
      double memtableFraction = (double) batchBytes / resources.getMemtableBytes();
      try {
        TimeUnit.NANOSECONDS.sleep(
            WriteDelay.computeDelayNanos(
                memtableFraction, backlog.excessTableCount, backlog.sizeBytes));
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Returns the count of level-0 tables that starts a compaction, unless that is urgent. */
  private int getTriggerTableCount(int familyIndex) {
    return descriptors.get(familyIndex).getOptions().level0FileNumCompactionTrigger();
  }

  private synchronized Backlog updateCompactionRate() throws RocksDBException {
    long backlogBytes = 0;
    long excessTableCount = 0;
    long memtableCount = 0;
    for (int index = 0; index < columnFamilies.size(); index++) {
      ColumnFamilyHandle family = columnFamilies.get(index);
      backlogBytes += database.getLongProperty(family, "rocksdb.estimate-pending-compaction-bytes");
      long tableCount = Long.parseLong(database.getProperty(family, "rocksdb.num-files-at-level0"));
      excessTableCount = Math.max(excessTableCount, tableCount - getTriggerTableCount(index));
      memtableCount =
          Math.max(
              memtableCount, database.getLongProperty(family, "rocksdb.num-immutable-mem-table"));
    }
    throttle.setDisabled(isReclamationUrgent || isReclaimingRanges());
    throttle.updateRate(
        backlogBytes,
        excessTableCount,
        blobCollector.getGarbageBytes(),
        flushPacer.computeBytesPerSecond(memtableCount, System.nanoTime()));
    return new Backlog(backlogBytes, excessTableCount);
  }

  @Override
  public byte @Nullable [] get(KeySpace keySpace, byte[] key) {
    return readValue(keySpace, latestReadOptions, key);
  }

  private byte @Nullable [] readValue(KeySpace keySpace, ReadOptions options, byte[] key) {
    try {
      return DescriptorRetry.<byte @Nullable [], RocksDBException>callWithRetry(
          () -> database.get(getColumnFamily(keySpace), options, key));
    } catch (RocksDBException exception) {
      throw translateException("read", exception);
    }
  }

  @Override
  public EngineCursor openCursor(KeySpace keySpace) {
    return new RocksDbCursor(this, keySpace, new ReadOptions().setTotalOrderSeek(true));
  }

  @Override
  public EngineCursor openRowLookupCursor() {
    return new RocksDbCursor(this, KeySpace.ROWS, new ReadOptions().setPrefixSameAsStart(true));
  }

  @Override
  public EngineCursor refreshCachedCursor() {
    cachedCursor.refreshView();
    return cachedCursor;
  }

  @Override
  public boolean hasRowEntries(byte[] startKey, byte[] endKey, int minCount) {
    try {
      return DescriptorRetry.callWithRetry(() -> probeRowEntries(startKey, endKey, minCount));
    } catch (RocksDBException exception) {
      throw translateException("read", exception);
    }
  }

  private boolean probeRowEntries(byte[] startKey, byte[] endKey, int minCount)
      throws RocksDBException {
    try (Slice upperBound = new Slice(endKey);
        ReadOptions options =
            new ReadOptions()
                .setTotalOrderSeek(true)
                .setIterateUpperBound(upperBound)
                .setMaxSkippableInternalKeys(minCount);
        RocksIterator iterator = createIterator(KeySpace.ROWS, options)) {
      iterator.seek(startKey);
      for (int count = 1; iterator.isValid() && count < minCount; count++) {
        iterator.next();
      }
      iterator.status();
      return iterator.isValid();
    } catch (RocksDBException exception) {
      if (isIncomplete(exception)) {
        return true;
      }
      throw exception;
    }
  }

  /** RocksDB measures no blobs by key, so a range gets the share that its keys have in tables. */
  @Override
  public long estimateStoredBytes(KeySpace keySpace, byte[] startKey, byte[] endKey) {
    ColumnFamilyHandle family = getColumnFamily(keySpace);
    try (Slice start = new Slice(startKey);
        Slice end = new Slice(endKey);
        Slice first = new Slice(new byte[0]);
        Slice last = new Slice(HexFormat.of().parseHex("ff".repeat(2 * ROW_PREFIX_BYTES)))) {
      List<Range> ranges = List.of(new Range(start, end), new Range(first, last));
      long[] tableBytes =
          database.getApproximateSizes(family, ranges, SizeApproximationFlag.INCLUDE_FILES);
      long blobBytes =
          database.getLongProperty(family, "rocksdb.live-blob-file-size")
              - database.getLongProperty(family, "rocksdb.live-blob-file-garbage-size");
      return tableBytes[0]
          + (long) ((double) blobBytes * tableBytes[0] / Math.max(1, tableBytes[1]))
          + database.getApproximateMemTableStats(family, ranges.getFirst()).size;
    } catch (RocksDBException exception) {
      throw translateException("measurement", exception);
    }
  }

  @Override
  public long estimateRowBytes(byte[] startKey, byte[] endKey) {
    return rangeCollector.measureRange(startKey, endKey).sizeBytes();
  }

  @Override
  public EngineSnapshot openSnapshot() {
    RocksDbSnapshot snapshot = new RocksDbSnapshot(database.getSnapshot());
    openSnapshots.add(snapshot);
    return snapshot;
  }

  @Override
  public void flush() {
    changeUrgentFlushCount(1);
    try {
      flushGradually();
    } finally {
      changeUrgentFlushCount(-1);
    }
  }

  private void changeUrgentFlushCount(int addedCount) {
    flushPacer.addUrgentFlushes(addedCount);
    try {
      updateCompactionRate();
    } catch (RocksDBException exception) {
      throw translateException("flush", exception);
    }
  }

  @Override
  public void flushGradually() {
    // By default, a manual flush first waits until compaction has caught up, which would delay log
    // truncation when the log grows fastest.
    try (FlushOptions options = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
      database.flush(options, columnFamilies);
    } catch (RocksDBException exception) {
      backgroundErrors.throwIfStopped();
      throw translateException("flush", exception);
    }
  }

  @Override
  public ScrubStep scrubFile(ScrubPosition position) {
    try {
      return scrubber.scrubFile(position);
    } catch (RocksDBException exception) {
      throw translateException("scrub", exception);
    }
  }

  @Override
  public void checkFiles() {
    backgroundErrors.throwIfStopped();
    backgroundErrors.throwIfDamaged();
    if (Files.notExists(directory.resolve(CURRENT_FILE_NAME))) {
      throw new CorruptStorageException(toString(), CURRENT_FILE_NAME + " is missing");
    }
  }

  @Override
  public boolean correctDamage(CorruptStorageException error) {
    synchronized (corrector) {
      try {
        correctAnyFile(error);
      } catch (RocksDBException exception) {
        throw translateException("correction", exception);
      }
      boolean isCorrected = hasUnreportedCorrection;
      hasUnreportedCorrection = false;
      return isCorrected;
    }
  }

  private void correctAnyFile(CorruptStorageException error) throws RocksDBException {
    synchronized (corrector) {
      if (corrector.correctAnyTable(database.getLiveFilesMetaData(), error.toString())
          || corrector.correctAnyBlobFile(
              scrubber.listLiveFiles().values(), getColumnFamily(KeySpace.LARGE_ROWS).getID())) {
        hasUnreportedCorrection = true;
        compactionGuard.endAllSuspensions();
      }
    }
  }

  /** Returns the live table that {@code damage} names, or null. */
  @Nullable DamagedTable findTable(CorruptStorageException damage) {
    return DamagedTable.findTable(this, database, damage);
  }

  /** Also lifts the write stalls that wait for compactions. */
  void stopCompactions() {
    blobCollector.setSuspended(true);
    try {
      compactionGuard.stopCompactions();
    } catch (RocksDBException exception) {
      throw translateException("change of options", exception);
    }
  }

  /** Reverses {@link #stopCompactions}. */
  void resumeCompactions() {
    try {
      compactionGuard.resumeCompactions();
    } catch (RocksDBException exception) {
      throw translateException("change of options", exception);
    }
    blobCollector.setSuspended(false);
  }

  List<LiveFileMetaData> listTables(ColumnFamilyHandle family) throws RocksDBException {
    byte[] name = family.getName();
    return database.getLiveFilesMetaData().stream()
        .filter(table -> Arrays.equals(table.columnFamilyName(), name))
        .toList();
  }

  long getLiveFileBytes() {
    return sumProperty("rocksdb.live-sst-files-size") + sumProperty("rocksdb.live-blob-file-size");
  }

  private long sumProperty(String name) {
    try {
      return database.getAggregatedLongProperty(name);
    } catch (RocksDBException exception) {
      throw translateException("property lookup", exception);
    }
  }

  @Override
  public void close() {
    errorChecker.close();
    blobCollector.close();
    tableMerger.close();
    rowCollector.close();
    rangeCollector.close();
    cachedCursor.close();
    openSnapshots.forEach(RocksDbSnapshot::close);
    columnFamilies.forEach(ColumnFamilyHandle::close);
    try {
      database.closeE();
    } catch (RocksDBException exception) {
      throw translateException("close", exception);
    } finally {
      closeOptions();
      resources.unregisterDatabase();
    }
  }

  private void closeOptions() {
    writeOptions.close();
    latestReadOptions.close();
    batchPool.close();
    descriptors.forEach(descriptor -> descriptor.getOptions().close());
    databaseOptions.close();
    throttle.close();
    backgroundErrors.close();
  }

  long getLatestSequence() {
    return database.getLatestSequenceNumber();
  }

  Snapshot acquireSnapshot() {
    return database.getSnapshot();
  }

  void releaseSnapshot(Snapshot snapshot) {
    database.releaseSnapshot(snapshot);
  }

  RocksIterator createIterator(KeySpace keySpace, ReadOptions options) {
    return database.newIterator(getColumnFamily(keySpace), options);
  }

  @SuppressWarnings("EnumOrdinal")
  ColumnFamilyHandle getColumnFamily(KeySpace keySpace) {
    return columnFamilies.get(keySpace.ordinal());
  }

  /** Returns whether an operation was aborted, or has reached a limit of its options. */
  static boolean isIncomplete(RocksDBException exception) {
    Status status = exception.getStatus();
    return status != null && status.getCode() == Status.Code.Incomplete;
  }

  RuntimeException translateException(String operation, RocksDBException exception) {
    return translateException(directory, operation, exception);
  }

  static RuntimeException translateException(
      Path directory, String operation, RocksDBException exception) {
    Status status = exception.getStatus();
    String problem = operation + " failed: " + exception.getMessage();
    boolean isFileDamaged = DAMAGE_MESSAGE.matcher(problem).find() && Files.isDirectory(directory);
    return isFileDamaged || (status != null && status.getCode() == Status.Code.Corruption)
        ? new CorruptStorageException(directory.toString(), problem)
        : new StorageIoException(directory + ": " + problem, exception);
  }

  /** Returns the directory, for error messages. */
  @Override
  public String toString() {
    return directory.toString();
  }

  private final class RocksDbSnapshot implements EngineSnapshot {
    private final Snapshot snapshot;

    RocksDbSnapshot(Snapshot snapshot) {
      this.snapshot = snapshot;
    }

    @Override
    public EngineCursor openCursor(KeySpace keySpace) {
      // A scan of a whole replica must not evict the blocks that lookups use.
      ReadOptions options =
          new ReadOptions().setSnapshot(snapshot).setTotalOrderSeek(true).setFillCache(false);
      return new RocksDbCursor(RocksDbEngine.this, keySpace, options);
    }

    /** Fills the block cache, because each lookup of a large value needs an index of each level. */
    @Override
    public byte @Nullable [] get(KeySpace keySpace, byte[] key) {
      try (ReadOptions options = new ReadOptions().setSnapshot(snapshot)) {
        return readValue(keySpace, options, key);
      }
    }

    @Override
    public void close() {
      if (openSnapshots.remove(this)) {
        database.releaseSnapshot(snapshot);
      }
    }

    /** Returns the directory, for error messages. */
    @Override
    public String toString() {
      return directory.toString();
    }
  }
}
