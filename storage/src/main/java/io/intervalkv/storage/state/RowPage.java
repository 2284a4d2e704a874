package io.intervalkv.storage.state;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.ScannedRow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The present keys of a part of a range, at one version.
 *
 * @param lastKey null if the page reaches the end of the range; otherwise the last key that it
 *     covers, which may be absent
 * @param maxVersion at or above the versions of the covered keys at the requested version,
 *     tombstones included, and at most the requested version
 */
public record RowPage(List<ScannedRow> rows, @Nullable Key lastKey, long maxVersion) {}
