package io.intervalkv.client;

import java.util.List;

/**
 * The next changes of a feed. Those of one key are in version order, and those of different keys in
 * no order. They may be above the watermark.
 *
 * @param nextCursor continues after {@code changes}, and has the watermark that they complete
 * @param isCaughtUp whether the shards had no further change, so that the next call should wait
 */
public record ChangePage(List<Change> changes, FeedCursor nextCursor, boolean isCaughtUp) {}
