/** The metadata shard, which commits cluster maps and computes the resolved watermark. */
package io.intervalkv.server.metadata;
