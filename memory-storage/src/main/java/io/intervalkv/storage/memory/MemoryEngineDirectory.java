package io.intervalkv.storage.memory;

import io.intervalkv.storage.engine.EngineDirectory;
import io.intervalkv.storage.engine.StorageEngine;

/** Simulates replacements by exchanging the content of one {@link MemoryEngine}. */
public final class MemoryEngineDirectory implements EngineDirectory {
  private final MemoryEngine engine;
  private MemoryEngine replacement = new MemoryEngine();

  public MemoryEngineDirectory(MemoryEngine engine) {
    this.engine = engine;
  }

  @Override
  public StorageEngine openEngine() {
    return engine;
  }

  @Override
  public StorageEngine createReplacement() {
    replacement = new MemoryEngine();
    return replacement;
  }

  @Override
  public StorageEngine commitReplacement() {
    engine.takeContent(replacement);
    return engine;
  }

  @Override
  public void deletePredecessors() {
    engine.setHasPredecessor(false);
  }
}
