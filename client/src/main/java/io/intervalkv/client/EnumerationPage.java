package io.intervalkv.client;

import java.util.List;
import java.util.Optional;

/**
 * One page of an enumeration. It may have no rows although more follow.
 *
 * @param nextCursor empty after the cursor's last page
 */
public record EnumerationPage(List<VersionedValue> rows, Optional<EnumerationCursor> nextCursor) {}
