package io.intervalkv.storage.engine;

/** A seek of {@link StorageEngine#refreshCachedCursor} would have to read the disk. */
public final class CacheMissException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CacheMissException() {
    super("the data is not in memory", null, false, /* writableStackTrace= */ false);
  }
}
