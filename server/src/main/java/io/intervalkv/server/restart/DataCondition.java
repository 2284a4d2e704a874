package io.intervalkv.server.restart;

import java.util.Arrays;

/** What a node knows of the acknowledged data of one replica, from its start to its admission. */
enum DataCondition {
  /** Only a rollback of the disk, which the node cannot see, can have lost data. */
  INTACT(0),

  /**
   * The node has found a sign of a loss, but no proof. The replica counts in a quorum of all voters
   * like an intact one, but its confirmation requires that the operator accepts a loss.
   */
  SUSPECT(3),

  /** The disk has lost durable data of the replica, or the replica is new. */
  LOST(2);

  /** The stored byte. */
  final int code;

  DataCondition(int code) {
    this.code = code;
  }

  /** Release 0.1 also wrote 1, for copied files, which are intact. */
  static DataCondition decode(int code) {
    return Arrays.stream(values())
        .filter(condition -> condition.code == code)
        .findFirst()
        .orElse(INTACT);
  }
}
