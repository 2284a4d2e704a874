package io.intervalkv.localcluster;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;

/** Sends the signals that {@link ProcessHandle} lacks, such as SIGSTOP and SIGCONT. */
public final class Signals {
  private Signals() {}

  /** Uses the shell's built-in command, because minimal systems have no kill executable. */
  public static boolean trySendSignal(ProcessHandle process, String signalName) {
    try {
      return new ProcessBuilder("sh", "-c", "kill -" + signalName + " " + process.pid())
              .redirectError(Redirect.DISCARD)
              .start()
              .onExit()
              .join()
              .exitValue()
          == 0;
    } catch (IOException exception) {
      throw new LocalClusterException("cannot run sh: " + exception, exception);
    }
  }
}
