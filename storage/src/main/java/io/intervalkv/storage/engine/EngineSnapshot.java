package io.intervalkv.storage.engine;

/** The immutable content of an engine between two batches. Close its cursors first. */
public interface EngineSnapshot extends EngineReader, AutoCloseable {
  @Override
  void close();
}
