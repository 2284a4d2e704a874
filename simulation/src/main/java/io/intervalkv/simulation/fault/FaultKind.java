package io.intervalkv.simulation.fault;

/** The faults that {@link FaultInjector} injects. Each one ends after a random duration. */
enum FaultKind {
  /** One node loses its unsynced writes. Its peers get no close. */
  POWER_LOSS,
  POWER_LOSS_OF_SEVERAL,
  POWER_LOSS_OF_ALL,
  /** Power fails between or inside the file operations of one task. */
  POWER_LOSS_IN_FILE_OPERATION,
  /** Files keep their unsynced writes, and connections close. */
  KILL,
  KILL_OF_SEVERAL,
  /** As on SIGTERM, a node transfers its leaderships for at most 1 s, and then exits. */
  GRACEFUL_STOP,
  /** One node or all restart on machines with other core counts. */
  CHANGED_CORE_COUNT,
  /** A node restarts with an empty disk. */
  WIPED_DISK,
  /** A node restarts on an earlier copy of all or some of its files. */
  OLD_DISK,
  /** A second machine starts with a node's address and an empty disk, and the first continues. */
  REPLACED_MACHINE,
  /** The same, with a copy of the node's volume. */
  CLONED_VOLUME,
  /** Nodes run on empty directories, and then on their intact volumes again. */
  ABSENT_VOLUME,
  /** One byte of a log or of the node record changes. */
  CORRUPTED_FILE,
  /**
   * While one node is down, two others lose power. One of those returns without its last synced
   * batches, and the other only after an operator has had time to confirm disks.
   */
  ERASED_LOG_TAIL,
  /** Several nodes, which keep running, get damage in the states of different shards. */
  CORRUPTED_STATES,
  /** One byte of the log of a running node changes. */
  CORRUPTED_OPEN_LOG,
  /** A node restarts without the log or the state of one loop, or without its record. */
  LOST_FILES,
  /** A sync fails, or the disk is full. The machine and its page cache survive. */
  FAILING_DISK,
  PAUSE,
  /** One node or several pause for so long that most of them restart. */
  LONG_PAUSE,
  PAUSE_OF_ONE_LOOP,
  CLIENT_PAUSE,
  /** Each received frame keeps the loops of one node or of all busy, up to an overload. */
  SLOW_CPU,
  /** One node measures less free space than its reserve. Its writes still succeed. */
  LOW_DISK_SPACE,
  SLOW_DISK,
  SLOW_LINK,
  /** One node receives the frames of the other nodes late, or they receive its frames late. */
  ONE_WAY_DELAY,
  /** One node is cut off from the others, and from some clients. */
  ISOLATION,
  /** The machines are split into two sides. */
  PARTITION,
  ONE_WAY_PARTITION,
  /** Two nodes cannot reach each other, but both reach the rest. */
  BROKEN_LINK,
  CONNECTION_RESETS,
  /** Frames are lost, duplicated and reordered at high rates. */
  UNRELIABLE_NETWORK,
  /** Any node's clock moves by up to a second. */
  SMALL_CLOCK_JUMP,
  /** All clocks move by different amounts, so that the leaders' versions drift apart. */
  SMALL_CLOCK_JUMPS_OF_ALL,
  /** One node's clock, or a client's, moves by up to eight hours. */
  LARGE_CLOCK_JUMP,
  /** The clocks of several or all nodes move forward by up to a century. */
  FORWARD_CLOCK_JUMP_OF_SEVERAL,
  /** A client is killed or goes silent at a step of a commit. */
  CLIENT_DEATH
}
