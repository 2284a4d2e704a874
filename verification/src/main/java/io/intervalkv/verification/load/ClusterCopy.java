package io.intervalkv.verification.load;

import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalLong;

/** A backup or an export. The name of each of its commands is also the name of a workload. */
interface ClusterCopy extends RowSource {
  /** Returns the argument of both commands. */
  Path path();

  String getCreateCommand();

  String getLoadCommand();

  boolean isComplete();

  /** Returns whether an interrupted command has left state for {@code --resume}. */
  boolean hasCheckpoint();

  /**
   * Returns the version of a complete copy, if it is known.
   *
   * @param commandOutput the output of the command that completed it
   */
  OptionalLong readVersion(String commandOutput) throws IOException;
}
