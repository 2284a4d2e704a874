package io.intervalkv.server.shard;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Request;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Logs the values of a large prepare request in fragments, before its validation. A log commits in
 * order, so the votes of other transactions then wait for the transfer and the sync of one
 * fragment, and not of all values. See journal/large-values.md.
 */
final class ValueStaging {
  /** Smaller values stay in the vote, which saves them the additional replication rounds. */
  private static final int MAX_INLINE_FRAGMENT_COUNT = 2;

  /** Each such part of the round trip adds a fragment in flight, so long links keep their rate. */
  private static final long ROUND_TRIP_NANOS_PER_FRAGMENT = TimeUnit.MILLISECONDS.toNanos(5);

  private static final int MAX_PENDING_FRAGMENT_COUNT = 8;

  private final LeaderContext context;
  private final AttemptId id;
  private final ByteSequence values;
  private final Runnable completion;
  private boolean isCancelled;
  private int pendingFragmentCount;

  private ValueStaging(LeaderContext context, Request.Prepare request, Runnable completion) {
    this.context = context;
    this.id = request.id();
    this.values =
        new ByteSequence(
            request.accesses().stream().map(KeyAccess::value).filter(Objects::nonNull).toList());
    this.completion = completion;
  }

  /**
   * Returns null if the values of {@code request} are small enough for its vote.
   *
   * @param completion runs once the logged fragments are committed, also after {@link #cancel}
   */
  static @Nullable ValueStaging createIfLarge(
      LeaderContext context, Request.Prepare request, Runnable completion) {
    long valueBytes = 0;
    for (KeyAccess access : request.accesses()) {
      byte[] value = access.value();
      valueBytes += value == null ? 0 : value.length;
    }
    return valueBytes > (long) MAX_INLINE_FRAGMENT_COUNT * context.settings.valueFragmentBytes()
        ? new ValueStaging(context, request, completion)
        : null;
  }

  void logFragments() {
    long maxPendingCount =
        Math.min(
            1 + context.loop.getRoundTripNanos() / ROUND_TRIP_NANOS_PER_FRAGMENT,
            MAX_PENDING_FRAGMENT_COUNT);
    while (hasNextFragment() && pendingFragmentCount < maxPendingCount) {
      int length =
          (int) Math.min(values.getRemainingBytes(), context.settings.valueFragmentBytes());
      pendingFragmentCount++;
      context.loop.countEvent("value_fragments");
      context
          .log
          .appendCommand(new ShardCommand.Fragment(id, values.readBytes(length)))
          .runAfterApplied(this::finishFragment);
    }
  }

  /** Logs no further fragment, because a rejection has discarded the earlier ones. */
  void cancel() {
    isCancelled = true;
  }

  private boolean hasNextFragment() {
    return !isCancelled && values.getRemainingBytes() > 0;
  }

  private void finishFragment() {
    if (--pendingFragmentCount == 0 && !hasNextFragment()) {
      completion.run();
    } else {
      logFragments();
    }
  }
}
