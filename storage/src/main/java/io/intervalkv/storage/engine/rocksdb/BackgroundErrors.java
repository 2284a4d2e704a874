package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.StorageIoException;
import io.intervalkv.storage.file.local.DescriptorRetry;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.TableFileCreationBriefInfo;
import org.rocksdb.TableFileCreationInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Classifies the failed flushes and compactions of one database.
 *
 * <p>With {@code paranoid_checks}, one damaged block in a compaction makes the database read-only,
 * and its memtables cannot be flushed any more. Without it, RocksDB retries every failure forever,
 * while flushes and writes wait. So it is off, and this class stops the database after any failure
 * other than a compaction's damaged input or lack of a descriptor. It compares counts, because the
 * Java binding cannot deliver {@code onBackgroundError} for a flush without a log. As the only
 * listener, it also reports the creation of each table to {@link JobPriorities}.
 */
final class BackgroundErrors extends AbstractEventListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundErrors.class);

  /** The job has then changed nothing. That does not hold for a failure to open a manifest. */
  private static final Pattern DESCRIPTOR_SHORTAGE =
      Pattern.compile("\\.(sst|blob): Too many open files");

  private final RocksDbEngine engine;
  private final JobPriorities jobPriorities;
  private final AtomicLong toleratedFailureCount = new AtomicLong();
  private final AtomicReference<@Nullable CorruptStorageException> unreportedDamage =
      new AtomicReference<>();
  private final Map<ByteBuffer, CorruptStorageException> damageByFamilyName =
      new ConcurrentHashMap<>();
  private volatile String lastError = "see the file LOG";
  private volatile boolean isStopped;

  BackgroundErrors(RocksDbEngine engine, JobPriorities jobPriorities) {
    super(
        EnabledEventCallback.ON_COMPACTION_COMPLETED,
        EnabledEventCallback.ON_TABLE_FILE_CREATION_STARTED,
        EnabledEventCallback.ON_TABLE_FILE_CREATED);
    this.engine = engine;
    this.jobPriorities = jobPriorities;
  }

  /** Precedes RocksDB's increment of its error count. */
  @Override
  public void onCompactionCompleted(RocksDB database, CompactionJobInfo job) {
    // A failed compaction does not report the end of its last table.
    jobPriorities.finishJob();
    if (recordStatus(job.status()) instanceof CorruptStorageException exception) {
      unreportedDamage.set(exception);
      damageByFamilyName.put(ByteBuffer.wrap(job.columnFamilyName()), exception);
      toleratedFailureCount.incrementAndGet();
    } else if (job.status().getCode() == Status.Code.IOError
        && DESCRIPTOR_SHORTAGE.matcher(String.valueOf(job.status().getState())).find()) {
      LOGGER.warn("A compaction of {} is repeated: {}", engine, job.status().getState());
      toleratedFailureCount.incrementAndGet();
    }
  }

  /** Delays a job that would fail to open its output. RocksDB holds no mutex during this call. */
  @Override
  public void onTableFileCreationStarted(TableFileCreationBriefInfo table) {
    DescriptorRetry.waitForDescriptor();
    jobPriorities.startJob();
  }

  @Override
  public void onTableFileCreated(TableFileCreationInfo table) {
    jobPriorities.finishJob();
    recordStatus(table.getStatus());
  }

  private @Nullable RuntimeException recordStatus(Status status) {
    if (status.getCode() != Status.Code.IOError && status.getCode() != Status.Code.Corruption) {
      return null;
    }
    RocksDBException exception = new RocksDBException(status);
    lastError = String.valueOf(exception.getMessage());
    return engine.translateException("compaction", exception);
  }

  /**
   * Ends all background work, and the calls that wait for it, if a job has failed without damage.
   */
  void stopAfterFailure(RocksDB database) {
    try {
      if (database.getLongProperty("rocksdb.background-errors") > toleratedFailureCount.get()) {
        stopDatabase(database);
      }
    } catch (RocksDBException exception) {
      stopDatabase(database, exception);
    }
  }

  void stopDatabase(RocksDB database, Exception cause) {
    if (!isStopped) {
      lastError = cause.toString();
      stopDatabase(database);
    }
  }

  private void stopDatabase(RocksDB database) {
    isStopped = true;
    database.cancelAllBackgroundWork(/* wait= */ false);
  }

  void throwIfStopped() {
    if (isStopped) {
      throw new StorageIoException(engine + ": a flush or a compaction failed: " + lastError);
    }
  }

  /** Returns the damage that a compaction of a column family has met since the previous call. */
  @Nullable CorruptStorageException takeDamage(byte[] familyName) {
    return damageByFamilyName.remove(ByteBuffer.wrap(familyName));
  }

  /** Throws the damage that any compaction has met since the previous call. */
  void throwIfDamaged() {
    CorruptStorageException exception = unreportedDamage.getAndSet(null);
    if (exception != null) {
      throw exception;
    }
  }
}
