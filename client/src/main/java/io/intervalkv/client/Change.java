package io.intervalkv.client;

import io.intervalkv.protocol.Key;
import org.jspecify.annotations.Nullable;

/**
 * A committed put, add or delete. All changes of a transaction have its commit version, which
 * transactions that do not conflict may share.
 *
 * @param value null for a delete. A counter has its value after all adds through {@code version}.
 */
public record Change(Key key, long version, @Nullable Value value) {}
