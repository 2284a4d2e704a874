/**
 * A leader's concurrency control: keys, ranges, attempts and version bounds as of the end of its
 * log, which includes uncommitted entries. It answers no request and sets no timer.
 */
package io.intervalkv.server.shard.concurrency;
