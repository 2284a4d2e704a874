package io.intervalkv.storage.engine;

/** An independently ordered set of keys. The names and ordinals are part of durable formats. */
public enum KeySpace {
  /** Small entries that are soon overwritten or deleted. */
  METADATA,
  /** Entries that are looked up by key prefix. Values may be large. */
  ROWS,
  /** Entries that are appended, seldom read and deleted by range. */
  OUTCOMES
}
