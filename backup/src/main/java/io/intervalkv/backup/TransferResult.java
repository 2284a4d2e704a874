package io.intervalkv.backup;

import org.jspecify.annotations.Nullable;

/**
 * The totals of a complete operation, its interrupted runs included.
 *
 * @param byteCount the size of the files
 * @param version the version of the snapshot; null for an import
 */
public record TransferResult(long rowCount, long byteCount, @Nullable Long version) {}
