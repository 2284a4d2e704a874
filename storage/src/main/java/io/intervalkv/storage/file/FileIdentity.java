package io.intervalkv.storage.file;

/**
 * The attributes of a file that a copy cannot preserve.
 *
 * @param changeTimeNanos when the content or the attributes last changed
 */
public record FileIdentity(long inodeNumber, long changeTimeNanos) {}
