package io.intervalkv.client;

import java.util.List;
import java.util.Optional;

/**
 * The first rows that a {@link ScanQuery} selects.
 *
 * @param rows present keys only. Fewer than the limit, or none, do not mean that the range ended.
 * @param continuation selects the rest of the range, which may have no row; empty at its end
 */
public record ScanPage(List<VersionedValue> rows, Optional<ScanQuery> continuation) {}
