package io.intervalkv.server.peer;

/** The node must start again from its files, so that it is not trusted before a new admission. */
public final class MachineRestoredException extends RuntimeException {
  MachineRestoredException(String evidence) {
    super("this node was paused, or restored from a snapshot with its memory: " + evidence);
  }
}
