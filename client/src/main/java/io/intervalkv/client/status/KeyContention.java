package io.intervalkv.client.status;

import io.intervalkv.protocol.Key;

/**
 * A key, and about how many waits, rejections and refusals it caused in the last 5 to 10 seconds.
 */
public record KeyContention(Key key, long conflictCount) {}
