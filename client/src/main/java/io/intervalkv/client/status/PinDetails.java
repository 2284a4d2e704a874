package io.intervalkv.client.status;

/**
 * One snapshot pin on some shards.
 *
 * @param ageMillis the age of the pinned version: the shards keep all rows superseded since then
 * @param remainingMillis the time until the pin expires, unless it is renewed
 */
public record PinDetails(long pinId, long ageMillis, long remainingMillis, int shardCount) {}
