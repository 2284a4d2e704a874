package io.intervalkv.storage.state;

import io.intervalkv.storage.file.CorruptStorageException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Carries the result of a blocking read, or its checksum error, to the event loop. */
public final class CheckedReads {
  private CheckedReads() {}

  /** Runs {@code read}, and returns the action that passes its result to one of the callbacks. */
  public static <T> Runnable runRead(
      Supplier<T> read, Consumer<T> callback, Consumer<CorruptStorageException> onDamage) {
    try {
      T result = read.get();
      return () -> callback.accept(result);
    } catch (CorruptStorageException exception) {
      return () -> onDamage.accept(exception);
    }
  }
}
