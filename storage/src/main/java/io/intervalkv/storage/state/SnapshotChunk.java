package io.intervalkv.storage.state;

/**
 * A part of the answer of a {@link SnapshotReader}.
 *
 * @param scannedBytes the size of the entries that the source has read for it
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record SnapshotChunk(byte[] data, boolean isLast, long scannedBytes) {}
