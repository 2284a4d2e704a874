package io.intervalkv.storage.engine;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The operations of one atomic write. Arrays are not copied and must not be modified later. */
public final class EngineBatch {
  public sealed interface Operation {}

  public record Put(KeySpace keySpace, byte[] key, byte[] value) implements Operation {}

  public record Delete(KeySpace keySpace, byte[] key) implements Operation {}

  public record DeleteRange(KeySpace keySpace, byte[] startKey, byte[] endKey)
      implements Operation {}

  private final List<Operation> operations = new ArrayList<>();

  public void put(KeySpace keySpace, byte[] key, byte[] value) {
    operations.add(new Put(keySpace, key, value));
  }

  public void delete(KeySpace keySpace, byte[] key) {
    operations.add(new Delete(keySpace, key));
  }

  /** Deletes the keys from {@code startKey} up to, but excluding, {@code endKey}. */
  public void deleteRange(KeySpace keySpace, byte[] startKey, byte[] endKey) {
    operations.add(new DeleteRange(keySpace, startKey, endKey));
  }

  public List<Operation> getOperations() {
    return Collections.unmodifiableList(operations);
  }
}
