package io.intervalkv.protocol.runtime;

import java.util.ArrayList;
import java.util.List;

/**
 * Builds lists that usually have at most one element, which then need neither an array nor a copy.
 */
public final class SmallLists {
  private SmallLists() {}

  /**
   * Returns {@code list} with {@code element} at its end. The result replaces {@code list}, which
   * must be empty or an earlier result.
   */
  public static <T> List<T> appendElement(List<T> list, T element) {
    if (list.isEmpty()) {
      return List.of(element);
    }
    List<T> result = list.size() == 1 ? new ArrayList<>(list) : list;
    result.add(element);
    return result;
  }
}
