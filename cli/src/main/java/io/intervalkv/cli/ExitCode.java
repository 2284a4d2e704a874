package io.intervalkv.cli;

import io.intervalkv.localcluster.NodeProcess;

/** The exit codes of all commands. Scripts depend on their values. */
public final class ExitCode {
  public static final int SUCCESS = 0;
  public static final int KEY_ABSENT = 1;

  /** An invalid flag or argument. Nothing was executed. */
  public static final int USAGE_ERROR = 2;

  /** Any error that has no code of its own. */
  public static final int FAILURE = 3;

  /** The cluster or a shard did not answer in time, or a key is overloaded. Nothing was written. */
  public static final int UNAVAILABLE = 4;

  /** A write may or may not have committed. The {@code outcome} command resolves it. */
  public static final int OUTCOME_UNKNOWN = 5;

  /** A benchmark, a simulation or a comparison of replicas found a violation. */
  public static final int VIOLATION = 6;

  /** An add would have left its bounds. Nothing was written. */
  public static final int BOUND_VIOLATED = 7;

  /** The node of {@code server} was removed from its cluster, so a restart has no use. */
  public static final int NODE_REMOVED = NodeProcess.REMOVED_EXIT_CODE;

  private ExitCode() {}
}
