package io.intervalkv.bench.documents;

/**
 * Consecutive documents that are always read and updated together, so that a partial update shows.
 */
record DocumentGroup(int groupIndex, int firstDocumentIndex, int documentCount) {}
