package io.intervalkv.storage.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** Records operations, and repeats them in order on each writer that it accepts. */
public final class EngineBatch implements EngineWriter, Consumer<EngineWriter> {
  private final List<Consumer<EngineWriter>> operations = new ArrayList<>();
  private long putBytes;

  /** Returns the size of the keys and values of all puts. */
  public long getPutBytes() {
    return putBytes;
  }

  /** Returns a batch of the puts whose key space and key {@code filter} accepts. */
  public EngineBatch selectPuts(BiPredicate<KeySpace, byte[]> filter) {
    EngineBatch selection = new EngineBatch();
    accept(
        new EngineWriter() {
          @Override
          public void put(KeySpace keySpace, byte[] key, byte[] value) {
            if (filter.test(keySpace, key)) {
              selection.put(keySpace, key, value);
            }
          }

          @Override
          public void delete(KeySpace keySpace, byte[] key) {}

          @Override
          public void deleteRange(KeySpace keySpace, byte[] startKey, byte[] endKey) {}
        });
    return selection;
  }

  @Override
  public void put(KeySpace keySpace, byte[] key, byte[] value) {
    putBytes += key.length + value.length;
    operations.add(writer -> writer.put(keySpace, key, value));
  }

  @Override
  public void delete(KeySpace keySpace, byte[] key) {
    operations.add(writer -> writer.delete(keySpace, key));
  }

  @Override
  public void deleteRange(KeySpace keySpace, byte[] startKey, byte[] endKey) {
    operations.add(writer -> writer.deleteRange(keySpace, startKey, endKey));
  }

  @Override
  public void accept(EngineWriter writer) {
    operations.forEach(operation -> operation.accept(writer));
  }
}
