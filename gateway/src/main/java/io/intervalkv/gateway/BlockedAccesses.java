package io.intervalkv.gateway;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Infers which accesses make no progress, because no reply names the key that a read waits for. An
 * <i>operation</i> is the list of the accesses of one read or commit. Not thread-safe.
 */
final class BlockedAccesses {
  /** Counts the slow operations of the last update, for accesses without a completion since. */
  private Map<KeyAccess, Integer> operationCounts = new HashMap<>();

  /** Each group contains a blocked access. Its first element is its key. */
  private Map<KeyAccess, List<KeyAccess>> blockedGroups = new HashMap<>();

  boolean isEmpty() {
    return operationCounts.isEmpty() && blockedGroups.isEmpty();
  }

  /** An access is blocked if it was slow at two consecutive updates, and no equal one completed. */
  void updateGroups(List<List<KeyAccess>> slowOperations) {
    Map<KeyAccess, Integer> newCounts = new HashMap<>();
    blockedGroups = new HashMap<>();
    for (List<KeyAccess> operation : slowOperations) {
      List<KeyAccess> group = selectMostFrequentAccesses(operation);
      if (!group.isEmpty()) {
        blockedGroups.merge(
            group.getFirst(), group, (left, right) -> left.size() <= right.size() ? left : right);
      }
      new HashSet<>(operation).forEach(access -> newCounts.merge(access, 1, Integer::sum));
    }
    operationCounts = newCounts;
  }

  /** A held key occurs in more slow operations than the free keys that are accessed with it. */
  private List<KeyAccess> selectMostFrequentAccesses(List<KeyAccess> operation) {
    List<KeyAccess> group = new ArrayList<>();
    int maxCount = 1;
    for (KeyAccess access : operation) {
      int count = operationCounts.getOrDefault(access, 0);
      if (count > maxCount) {
        maxCount = count;
        group.clear();
      }
      if (count == maxCount) {
        group.add(access);
      }
    }
    return group;
  }

  void recordCompletion(List<KeyAccess> operation) {
    if (!isEmpty()) {
      operation.forEach(operationCounts::remove);
      operation.forEach(blockedGroups::remove);
    }
  }

  /** Returns whether {@code operation} contains all accesses of a group. */
  boolean isBlocked(List<KeyAccess> operation) {
    if (blockedGroups.isEmpty()) {
      return false;
    }
    Set<KeyAccess> accesses = new HashSet<>(operation);
    return accesses.stream()
        .map(blockedGroups::get)
        .anyMatch(group -> group != null && accesses.containsAll(group));
  }
}
