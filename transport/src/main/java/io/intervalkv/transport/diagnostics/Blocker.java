package io.intervalkv.transport.diagnostics;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TransactionTag;
import org.jspecify.annotations.Nullable;

/**
 * The key for which a request waits, and the transaction that has it.
 *
 * @param key null for a page of rows
 * @param id null if the other transaction is unknown, or has no id yet
 */
public record Blocker(@Nullable Key key, @Nullable AttemptId id, TransactionTag tag) {}
