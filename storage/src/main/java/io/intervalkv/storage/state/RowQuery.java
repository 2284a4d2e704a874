package io.intervalkv.storage.state;

import io.intervalkv.protocol.Key;

/** Selects the newest row of {@code key} with a version at or below {@code maxVersion}. */
public record RowQuery(Key key, long maxVersion) {}
