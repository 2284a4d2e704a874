package io.intervalkv.server.replica;

/** What a {@link TransferSource} waits for before it stops serving. */
enum TransferMode {
  /** Nothing. The transfer needs no write to the source's disk. */
  IMMEDIATE,
  /** The target has answered that it is ready to lead. */
  CONFIRMED,
  /** The target has loaded the keys in use, and has answered. */
  PREPARED,
  /** The target has loaded the keys in use, and has answered that it is ready to lead. */
  PLANNED
}
