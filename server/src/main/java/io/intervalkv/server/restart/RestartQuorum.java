package io.intervalkv.server.restart;

/** The members that must answer before a restarted replica votes without catching up first. */
public enum RestartQuorum {
  /** A majority suffices if the others stay unreachable and the log files are the originals. */
  MAJORITY,
  /**
   * Also covers a volume rollback or a damaged last batch that no reachable node witnessed. It is
   * not the default because one dead node and one restart then stop a shard. Use it where volumes
   * are restored from snapshots. See journal/old-disks.md.
   */
  ALL
}
