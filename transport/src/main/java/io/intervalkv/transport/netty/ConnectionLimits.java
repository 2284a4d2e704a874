package io.intervalkv.transport.netty;

/**
 * How many accepted connections a listener keeps open.
 *
 * @param sharedCount the connections of applications, and of the kinds whose reserve is used up
 * @param reservedCount the reserve of each of the {@link #RESERVE_COUNT} other kinds: peers,
 *     requests of nodes, administrators, and unfinished handshakes
 */
public record ConnectionLimits(int sharedCount, int reservedCount) {
  public static final int RESERVE_COUNT = ConnectionBudget.Kind.values().length - 1;

  /** For a listener that is not a running node. Fits a limit of 1,024 open files. */
  public static final ConnectionLimits DEFAULT = new ConnectionLimits(256, 32);

  public ConnectionLimits {
    if (sharedCount < 1 || reservedCount < 1) {
      throw new IllegalArgumentException(
          "sharedCount=%d and reservedCount=%d must be positive"
              .formatted(sharedCount, reservedCount));
    }
  }
}
