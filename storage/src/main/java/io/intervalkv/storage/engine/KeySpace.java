package io.intervalkv.storage.engine;

/** An independently ordered set of keys. The names and ordinals are part of durable formats. */
public enum KeySpace {
  /** Small entries that are soon overwritten or deleted. */
  METADATA,
  /** Entries of a few kilobytes at most, which are looked up by key prefix. */
  ROWS,
  /** Entries that are appended, seldom read and deleted by range. */
  OUTCOMES,
  /** Large entries that are looked up by their exact key. */
  LARGE_ROWS
}
