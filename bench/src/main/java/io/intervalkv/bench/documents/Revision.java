package io.intervalkv.bench.documents;

/**
 * The state of a {@link DocumentGroup}.
 *
 * @param number 0 after the load, and 1 higher after each update
 * @param writerId random for each attempt of an update
 */
record Revision(int number, long writerId) {
  static final Revision LOADED = new Revision(0, 0);
}
