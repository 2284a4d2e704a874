package io.intervalkv.server.replica;

/** What a {@link TransferSource} waits for before it stops serving. */
enum TransferMode {
  /** Nothing. The transfer needs no write to the source's disk. */
  IMMEDIATE,
  /**
   * Nothing, and the source votes for the target in advance. An answer of the target would wait for
   * the next stall of the source, or in its queue.
   */
  UNPREPARED,
  /** The target has loaded the keys in use, and has answered. */
  PREPARED,
  /** The target has loaded the keys in use, and has answered that it is ready to lead. */
  PLANNED
}
