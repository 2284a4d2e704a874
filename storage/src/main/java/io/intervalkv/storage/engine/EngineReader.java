package io.intervalkv.storage.engine;

/** Blocking read access to an engine or to one of its snapshots. */
public interface EngineReader {
  /** Opens a cursor. On an engine, it sees at least the batches that were written earlier. */
  EngineCursor openCursor(KeySpace keySpace);
}
