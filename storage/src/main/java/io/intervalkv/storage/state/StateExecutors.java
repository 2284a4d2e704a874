package io.intervalkv.storage.state;

import io.intervalkv.protocol.runtime.BlockingExecutor;

/**
 * The threads on which a {@link StateStore} calls its engine.
 *
 * @param writeExecutor runs writes; the store submits one task at a time, which keeps them ordered
 * @param readExecutor runs row and outcome lookups
 * @param backgroundExecutor runs flushes, snapshot reads and checksums
 */
public record StateExecutors(
    BlockingExecutor writeExecutor,
    BlockingExecutor readExecutor,
    BlockingExecutor backgroundExecutor) {}
