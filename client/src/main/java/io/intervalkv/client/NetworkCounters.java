package io.intervalkv.client;

/**
 * What a client has sent.
 *
 * @param packetsSent socket writes; one write is one packet unless it exceeds the segment size
 */
public record NetworkCounters(long packetsSent, long bytesSent) {}
