package io.intervalkv.protocol.codec;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * A list that usually has at most one element, which then needs no array. {@link List#of} and
 * {@link ArrayList} have three classes for these sizes, so the compiler could inline no call on the
 * lists of a request.
 */
public final class SmallList<T> extends AbstractList<T> implements RandomAccess {
  private static final SmallList<?> EMPTY = new SmallList<>(null);

  /** Null only in {@link #EMPTY}. */
  private @Nullable T first;

  private @Nullable ArrayList<T> others;

  private SmallList(@Nullable T first) {
    this.first = first;
  }

  /** Returns the shared empty list, which cannot change. */
  @SuppressWarnings("unchecked") // It has no element of any type.
  public static <T> SmallList<T> getEmpty() {
    return (SmallList<T>) EMPTY;
  }

  /** Returns this list with {@code element} at its end. The result replaces this list. */
  public SmallList<T> appendElement(T element) {
    Objects.requireNonNull(element, "element");
    if (first == null) {
      return new SmallList<>(element);
    }
    if (others == null) {
      others = new ArrayList<>();
    }
    others.add(element);
    return this;
  }

  @Override
  public int size() {
    return first == null ? 0 : 1 + (others == null ? 0 : others.size());
  }

  @Override
  public boolean isEmpty() {
    return first == null;
  }

  @Override
  public T get(int index) {
    Objects.checkIndex(index, size());
    return index == 0
        ? Objects.requireNonNull(first)
        : Objects.requireNonNull(others).get(index - 1);
  }

  @Override
  public T set(int index, T element) {
    T previous = get(index);
    if (index == 0) {
      first = Objects.requireNonNull(element, "element");
    } else {
      Objects.requireNonNull(others).set(index - 1, element);
    }
    return previous;
  }
}
