package io.intervalkv.storage.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A deterministic engine for simulation. One instance models one disk across restarts. */
public final class MemoryEngine implements StorageEngine {
  private static final int CACHE_MISS_PERIOD = 3;

  private final List<EngineBatch> unflushedBatches = new ArrayList<>();
  private Content flushedContent = new Content();
  private Content currentContent = new Content();
  private long cachedSeekCount;

  /** Keeps a random prefix of the unflushed batches. The engine remains usable. */
  public synchronized void simulateCrash(RandomGenerator random) {
    int retainedCount = random.nextInt(unflushedBatches.size() + 1);
    unflushedBatches.subList(retainedCount, unflushedBatches.size()).clear();
    flush();
    currentContent = flushedContent.copyContent();
  }

  /** Returns an independent engine with the same flushed and unflushed batches. */
  public synchronized MemoryEngine copyEngine() {
    MemoryEngine copy = new MemoryEngine();
    copy.unflushedBatches.addAll(unflushedBatches);
    copy.flushedContent = flushedContent.copyContent();
    copy.currentContent = currentContent.copyContent();
    return copy;
  }

  @Override
  public synchronized void write(Consumer<EngineWriter> batch) {
    EngineBatch operations = new EngineBatch();
    batch.accept(operations);
    operations.accept(currentContent);
    unflushedBatches.add(operations);
  }

  @Override
  public synchronized byte @Nullable [] get(KeySpace keySpace, byte[] key) {
    return currentContent.getEntries(keySpace).get(key);
  }

  @Override
  public synchronized EngineCursor openCursor(KeySpace keySpace) {
    return currentContent.openCursor(keySpace);
  }

  @Override
  public EngineCursor openRowLookupCursor() {
    return openCursor(KeySpace.ROWS);
  }

  @Override
  public synchronized EngineCursor refreshCachedCursor() {
    return new Cursor(currentContent.getEntries(KeySpace.ROWS)) {
      @Override
      public boolean seek(byte[] startKey, byte[] endKey) {
        if (++cachedSeekCount % CACHE_MISS_PERIOD == 0) {
          throw new CacheMissException();
        }
        return super.seek(startKey, endKey);
      }
    };
  }

  @Override
  public synchronized EngineSnapshot openSnapshot() {
    return currentContent.copyContent();
  }

  @Override
  public synchronized void flush() {
    unflushedBatches.forEach(batch -> batch.accept(flushedContent));
    unflushedBatches.clear();
  }

  /** Has no effect: the content stays available for the next simulated process. */
  @Override
  public void close() {}

  @Override
  public String toString() {
    return "in-memory state";
  }

  private final class Content implements EngineSnapshot, EngineWriter {
    private final Map<KeySpace, NavigableMap<byte[], byte[]>> entriesByKeySpace =
        new EnumMap<>(KeySpace.class);

    NavigableMap<byte[], byte[]> getEntries(KeySpace keySpace) {
      return entriesByKeySpace.computeIfAbsent(
          keySpace, _ -> new TreeMap<>(Arrays::compareUnsigned));
    }

    Content copyContent() {
      Content copy = new Content();
      entriesByKeySpace.forEach((keySpace, entries) -> copy.getEntries(keySpace).putAll(entries));
      return copy;
    }

    @Override
    public void put(KeySpace keySpace, byte[] key, byte[] value) {
      getEntries(keySpace).put(key, value);
    }

    @Override
    public void delete(KeySpace keySpace, byte[] key) {
      getEntries(keySpace).remove(key);
    }

    @Override
    public void deleteRange(KeySpace keySpace, byte[] startKey, byte[] endKey) {
      getEntries(keySpace).subMap(startKey, endKey).clear();
    }

    @Override
    public EngineCursor openCursor(KeySpace keySpace) {
      return new Cursor(getEntries(keySpace));
    }

    @Override
    public void close() {}
  }

  private class Cursor implements EngineCursor {
    private final NavigableMap<byte[], byte[]> entries;
    private byte[] endKey = new byte[0];
    private Map.@Nullable Entry<byte[], byte[]> currentEntry;

    Cursor(NavigableMap<byte[], byte[]> entries) {
      this.entries = entries;
    }

    @Override
    public boolean seek(byte[] startKey, byte[] endKey) {
      this.endKey = endKey;
      synchronized (MemoryEngine.this) {
        return moveToEntry(entries.ceilingEntry(startKey));
      }
    }

    @Override
    public boolean seekLast(byte[] startKey, byte[] endKey) {
      this.endKey = endKey;
      synchronized (MemoryEngine.this) {
        Map.Entry<byte[], byte[]> entry = entries.lowerEntry(endKey);
        boolean isInRange = entry != null && Arrays.compareUnsigned(entry.getKey(), startKey) >= 0;
        return moveToEntry(isInRange ? entry : null);
      }
    }

    @Override
    public boolean next() {
      synchronized (MemoryEngine.this) {
        return moveToEntry(entries.higherEntry(getKey()));
      }
    }

    private boolean moveToEntry(Map.@Nullable Entry<byte[], byte[]> entry) {
      boolean isInRange = entry != null && Arrays.compareUnsigned(entry.getKey(), endKey) < 0;
      currentEntry = isInRange ? entry : null;
      return isInRange;
    }

    @Override
    public byte[] getKey() {
      return Objects.requireNonNull(currentEntry).getKey();
    }

    @Override
    public byte[] getValue() {
      return Objects.requireNonNull(currentEntry).getValue();
    }

    @Override
    public void close() {}
  }
}
