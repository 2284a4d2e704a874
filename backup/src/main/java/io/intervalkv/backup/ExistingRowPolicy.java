package io.intervalkv.backup;

/** What an import does with a key that has another value in the cluster than in its file. */
public enum ExistingRowPolicy {
  REFUSE,
  SKIP,
  OVERWRITE
}
