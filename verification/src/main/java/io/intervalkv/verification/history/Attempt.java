package io.intervalkv.verification.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a transaction, as its client saw it.
 *
 * @param id positive and unique; every value that the attempt writes contains it
 * @param requestId shared by the attempts of which at most one may commit
 * @param token the session token that the attempt was given
 * @param version the commit version if {@code status} is {@code COMMITTED}, otherwise 0
 * @param reads the reads that succeeded, except those of the attempt's own writes
 * @param writes at most one for each key
 * @param snapshot present for a snapshot transaction and for the reads of a pinned snapshot
 * @param rejection present if the client confirmed that an add cannot be applied
 */
public record Attempt(
    long id,
    long requestId,
    int session,
    String workload,
    @Nullable String transactionId,
    @Nullable Token token,
    long beginNanos,
    long endNanos,
    Status status,
    long version,
    List<Read> reads,
    List<Write> writes,
    @Nullable Snapshot snapshot,
    @Nullable Rejection rejection)
    implements Event {
  /** The workload of the reads that follow the load and the outcome queries. */
  public static final String FINAL_READ = "final-read";

  /** The workload whose reads are the content of a backup. */
  public static final String BACKUP = "backup";

  /** The workload whose reads are the content of an export. */
  public static final String EXPORT = "export";

  /** The workload whose reads are the rows of a new cluster after the restore of a backup. */
  public static final String RESTORE = "restore";

  /** The workload whose reads are the rows of a new cluster after the import of an export. */
  public static final String IMPORT = "import";

  /** Starts the name of a workload that runs through a gateway. */
  public static final String GATEWAY_PREFIX = "gateway-";

  /** Ends the name of a workload that runs only beside a fault, and therefore need not succeed. */
  public static final String PROBE_SUFFIX = "-probe";

  /** What the client was told. A rollback and a failed read count as {@code ABORTED}. */
  public enum Status {
    COMMITTED,
    NO_WRITES,
    ABORTED,
    UNKNOWN
  }

  /** A token that was taken from {@code session} after {@code timeNanos}. */
  public record Token(int session, long timeNanos) {}

  /**
   * The result of reading one key.
   *
   * @param writerId the attempt id in the value, {@link #ABSENT}, {@link #COUNTER} or {@link
   *     #CORRUPT}
   * @param writeVersion {@link #NO_VERSION} if the call reports none, and likewise the validity
   *     range
   */
  public record Read(
      String key,
      int shardId,
      long writerId,
      long amount,
      long writeVersion,
      long validFrom,
      long validThrough) {
    public static final long ABSENT = 0;
    public static final long CORRUPT = -1;
    public static final long COUNTER = -2;
    public static final long NO_VERSION = -1;

    public Read {
      key = key.intern();
    }

    public boolean isPresent() {
      return writerId != ABSENT;
    }

    public boolean hasVersions() {
      return validFrom != NO_VERSION;
    }
  }

  /** {@code PUT} stores the amount in a byte string, and {@code PUT_COUNTER} in a counter. */
  public enum WriteKind {
    PUT,
    DELETE,
    PUT_COUNTER,
    ADD
  }

  /**
   * The version of a snapshot.
   *
   * @param version {@link Read#NO_VERSION} through a gateway, which does not report it
   */
  public record Snapshot(long version, boolean isPinned) {}

  /** The counter at {@code key} was said to be absent, or else too near its bound. */
  public record Rejection(String key, boolean isAbsent) {}

  /**
   * A buffered write.
   *
   * @param amount for {@code ADD}, the sum of the attempt's deltas
   * @param readAmount for {@code ADD}, the counter that the attempt read after its adds, if it did
   */
  public record Write(
      String key, int shardId, WriteKind kind, long amount, @Nullable Long readAmount) {
    public Write {
      key = key.intern();
    }

    public Write(String key, int shardId, WriteKind kind, long amount) {
      this(key, shardId, kind, amount, null);
    }

    public Write withReadAmount(long newReadAmount) {
      return new Write(key, shardId, kind, amount, newReadAmount);
    }

    public boolean isDelete() {
      return kind == WriteKind.DELETE;
    }
  }

  public Attempt {
    // A record holds millions of attempts, so they share strings and keep no spare capacity.
    workload = workload.intern();
    reads = List.copyOf(reads);
    writes = List.copyOf(writes);
  }

  /** Returns a copy with other times. */
  public Attempt withTimes(long newBeginNanos, long newEndNanos) {
    return createCopy(session, newBeginNanos, newEndNanos);
  }

  public Attempt withSession(int newSession) {
    return createCopy(newSession, beginNanos, endNanos);
  }

  private Attempt createCopy(int newSession, long newBeginNanos, long newEndNanos) {
    return new Attempt(
        id,
        requestId,
        newSession,
        workload,
        transactionId,
        token,
        newBeginNanos,
        newEndNanos,
        status,
        version,
        reads,
        writes,
        snapshot,
        rejection);
  }
}
