package io.intervalkv.server.shard.leader;

import io.intervalkv.server.shard.concurrency.CommandLog;
import io.intervalkv.server.time.TimeReading;

/**
 * The barrier of a latest read that commits while the read waits for an intent.
 *
 * @param reading the time from which {@code version} was selected
 * @param version the read's version at its arrival
 * @param batch was proposed after that arrival, and has a barrier at or above {@code version}
 */
record ReadBarrier(TimeReading reading, long version, CommandLog.Batch batch) {}
