package io.intervalkv.client;

import java.time.Duration;

/**
 * The state of one change feed on all shards.
 *
 * @param namespace a name, or {@link ChangeFeeds#ALL_NAMESPACES}
 * @param retention the shortest one of any shard
 * @param startVersion the feed has each change above this version
 * @param watermark the one that a consumer at the end of the feed has
 * @param sizeBytes that of the retained changes, without replication
 * @param isOnAllShards false after a creation or a deletion has failed, which must be repeated
 */
public record FeedDetails(
    String namespace,
    Duration retention,
    long startVersion,
    long watermark,
    long sizeBytes,
    boolean isOnAllShards) {}
