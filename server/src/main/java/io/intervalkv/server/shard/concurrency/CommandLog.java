package io.intervalkv.server.shard.concurrency;

import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.server.loop.ProposalScheduler;
import io.intervalkv.server.shard.replicated.ShardCommand;
import io.intervalkv.server.statemachine.Proposer;
import io.intervalkv.storage.state.ShardState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Packs the commands of one round of the {@link ProposalScheduler} into one log entry, and reports
 * when it is applied or written.
 */
public final class CommandLog {
  private static final int TARGET_ENTRY_BYTES = 256 * 1024;
  private static final int INITIAL_BUFFER_BYTES = 4096;
  private static final int MAX_IDLE_BUFFER_BYTES = 16 << 10;
  private static final int PREFETCH_CALLBACK_COUNT = 32;

  private final ProposalScheduler scheduler;
  private final Proposer proposer;
  private final ShardState store;
  private final Deque<Batch> proposedBatches = new ArrayDeque<>();
  private final Batch inheritedBatch = new Batch();
  private BinaryWriter writer = new BinaryWriter(INITIAL_BUFFER_BYTES);
  private @Nullable Batch openBatch;
  private Batch lastBatch;
  private long proposedBytes;
  private int formatVersion;

  /** That of the last applied batch, which predicts that of the next. */
  private int lastCallbackCount;

  private boolean isStopped;

  /** The commands of one log entry. If leadership ends first, its callbacks never run. */
  public final class Batch {
    private @Nullable List<Runnable> callbacks = new ArrayList<>(lastCallbackCount);
    private long index = Long.MAX_VALUE;
    private long roundNumber;
    private long barrierVersion;
    private int sizeBytes;

    /** Runs {@code callback} once the entry is committed and applied, which may be at once. */
    public void runAfterApplied(Runnable callback) {
      if (callbacks == null) {
        callback.run();
      } else {
        callbacks.add(callback);
        if (equals(openBatch)) {
          scheduler.requestRound();
        }
      }
    }

    /**
     * Runs {@code callback} once reads of the store see the entry's effects, which may be at once.
     */
    public void runAfterWritten(Runnable callback) {
      if (isWritten()) {
        callback.run();
      } else {
        runAfterApplied(() -> store.runAfterWritten(callback));
      }
    }

    boolean isApplied() {
      return callbacks == null;
    }

    /** Returns false during the callbacks of {@link #runAfterApplied}: the entry has not ended. */
    boolean isWritten() {
      return index <= store.getAppliedIndex();
    }
  }

  public CommandLog(
      ProposalScheduler scheduler,
      Proposer proposer,
      ShardState store,
      long appliedIndex,
      int formatVersion) {
    this.formatVersion = formatVersion;
    this.scheduler = scheduler;
    this.proposer = proposer;
    this.store = store;
    inheritedBatch.index = appliedIndex;
    inheritedBatch.callbacks = null;
    lastBatch = inheritedBatch;
  }

  /** Stands for the entries before this term, which are applied and visible to store reads. */
  public Batch getInheritedBatch() {
    return inheritedBatch;
  }

  /**
   * Returns the batch of the latest command. At first it stands for the entries of earlier terms.
   */
  public Batch getLastBatch() {
    return lastBatch;
  }

  /** Returns the latest format that the next command may have. */
  public int getFormatVersion() {
    return formatVersion;
  }

  /** Logs the cluster's {@code activeVersion}, unless the log has it already. */
  public void raiseFormatVersion(int activeVersion) {
    if (activeVersion > formatVersion) {
      appendCommand(new ShardCommand.SetFormatVersion(activeVersion));
      formatVersion = activeVersion;
      writer.setFormatVersion(formatVersion);
    }
  }

  public Batch appendCommand(ShardCommand command) {
    Batch batch = getOpenBatch();
    command.encode(writer);
    if (writer.getSize() >= TARGET_ENTRY_BYTES) {
      proposeOpenBatch();
    }
    return batch;
  }

  /**
   * Returns a batch that is proposed after this call, with a barrier at or above {@code version}.
   */
  Batch joinBarrier(long version) {
    Batch batch = getOpenBatch();
    batch.barrierVersion = Math.max(batch.barrierVersion, version);
    return batch;
  }

  public long getUnappliedBytes() {
    return proposedBytes + writer.getSize();
  }

  /** Runs the callbacks of the entry in groups, each of which {@code prefetcher} receives first. */
  public void handleApplied(long index, Consumer<List<Runnable>> prefetcher) {
    Batch batch = proposedBatches.poll();
    if (batch == null || batch.index != index) {
      throw new InvariantViolationError("applied index=" + index + " is not the next proposal");
    }
    proposedBytes -= batch.sizeBytes;
    List<Runnable> callbacks = Objects.requireNonNull(batch.callbacks);
    batch.callbacks = null;
    lastCallbackCount = callbacks.size();
    for (int start = 0; start < callbacks.size(); start += PREFETCH_CALLBACK_COUNT) {
      List<Runnable> group =
          callbacks.subList(start, Math.min(callbacks.size(), start + PREFETCH_CALLBACK_COUNT));
      prefetcher.accept(group);
      for (Runnable callback : group) {
        callback.run();
      }
    }
    scheduler.reportCommit(batch.roundNumber);
  }

  public void stopProposing() {
    isStopped = true;
  }

  private Batch getOpenBatch() {
    if (openBatch == null) {
      openBatch = new Batch();
      lastBatch = openBatch;
      writer.setFormatVersion(formatVersion);
      scheduler.addProposal(this::proposeOpenBatch);
    }
    return openBatch;
  }

  /** Proposes the appended commands without waiting for the next round. */
  public void proposeOpenBatch() {
    Batch batch = openBatch;
    if (batch == null) {
      return;
    }
    openBatch = null;
    if (batch.barrierVersion > 0) {
      new ShardCommand.Barrier(batch.barrierVersion).encode(writer);
    }
    byte[] payload = writer.toByteArray();
    writer.clear();
    // The periodic bounds are a small entry, so an idle leader retains no large buffer.
    if (payload.length >= TARGET_ENTRY_BYTES
        || writer.getBuffer().length > MAX_IDLE_BUFFER_BYTES + 4L * payload.length) {
      writer = new BinaryWriter(INITIAL_BUFFER_BYTES);
    }
    long index = isStopped ? Proposer.REFUSED : proposer.propose(payload);
    if (index != Proposer.REFUSED) {
      batch.index = index;
      batch.roundNumber = scheduler.getRoundNumber();
      batch.sizeBytes = payload.length;
      proposedBytes += payload.length;
      proposedBatches.add(batch);
    }
  }
}
