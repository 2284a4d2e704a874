/** Snapshot transactions, pins and enumerations. */
package io.intervalkv.client.internal.snapshot;
