package io.intervalkv.storage.memory;

import io.intervalkv.storage.engine.EngineDirectory;
import io.intervalkv.storage.engine.PartialReplacement;
import io.intervalkv.storage.engine.StorageEngine;
import io.intervalkv.storage.file.CorruptStorageException;
import org.jspecify.annotations.Nullable;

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
  public boolean hasSpaceForCopy(double share) {
    return share <= engine.getMaxCopyShare();
  }

  @Override
  public @Nullable StorageEngine createReplacement() {
    if (!hasSpaceForCopy(1)) {
      return null;
    }
    replacement = new MemoryEngine();
    return replacement;
  }

  @Override
  public @Nullable PartialReplacement createPartialReplacement(CorruptStorageException damage) {
    PartialReplacement partial = hasSpaceToContinueCopy() ? engine.copyWithoutDamagedTable() : null;
    if (partial != null) {
      replacement = (MemoryEngine) partial.engine();
    }
    return partial;
  }

  @Override
  public boolean hasSpaceToContinueCopy() {
    return engine.getMaxCopyShare() > 0;
  }

  @Override
  public void abortReplacement() {
    replacement = new MemoryEngine();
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
