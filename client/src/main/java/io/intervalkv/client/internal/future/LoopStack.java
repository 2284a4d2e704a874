package io.intervalkv.client.internal.future;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decides from a stack trace of a session's loop whether application code blocks that loop. */
final class LoopStack {
  private static final String LOOP_CLASS_NAME = "io.intervalkv.transport.netty.LoopThreads";
  private static final Pattern JDK_CLASS_NAME = Pattern.compile("(java|jdk|sun)\\..*");
  private static final Pattern TRANSPORT_CLASS_NAME =
      Pattern.compile("io\\.(netty|intervalkv\\.(protocol|transport))\\..*");

  /** Only these classes call the application's code, and they never park on the loop themselves. */
  private static final Pattern CLIENT_CLASS_NAME =
      Pattern.compile(
          "io\\.intervalkv\\.client\\.(internal\\..*|Database|Transaction|ReadView|PinnedSnapshot)");

  private LoopStack() {}

  /**
   * Returns the innermost frame of the application's callback, or the client's frame that calls it
   * if it is a method reference, which has no frame. Returns null if the loop runs or waits in the
   * client's own code, or in a library that the transport has called.
   *
   * @param isParked whether the thread was parked, as opposed to runnable or entering a monitor
   */
  static @Nullable StackTraceElement findBlockingFrame(
      StackTraceElement[] stackTrace, boolean isParked) {
    // The frames below the iteration are those of a blocking caller that runs the loop.
    List<StackTraceElement> frames =
        Arrays.stream(stackTrace)
            .takeWhile(frame -> !isLoopMethod(frame, "runIteration"))
            .filter(frame -> !hasClassName(frame, JDK_CLASS_NAME))
            .toList();
    if (frames.isEmpty() || (!isParked && isLibraryFrame(frames.get(0)))) {
      return null;
    }
    int callerIndex = frames.size() - 1;
    while (callerIndex > 0 && isLibraryFrame(frames.get(callerIndex - 1))) {
      callerIndex--;
    }
    boolean isInOtherSession =
        frames.stream().anyMatch(frame -> isLoopMethod(frame, "runUntilComplete"));
    if (!isInOtherSession && hasClassName(frames.get(callerIndex), TRANSPORT_CLASS_NAME)) {
      return null;
    }
    return frames.stream()
        .filter(frame -> !isLibraryFrame(frame))
        .findFirst()
        .orElse(frames.get(0));
  }

  private static boolean isLoopMethod(StackTraceElement frame, String methodName) {
    return frame.getClassName().equals(LOOP_CLASS_NAME) && frame.getMethodName().equals(methodName);
  }

  private static boolean isLibraryFrame(StackTraceElement frame) {
    return hasClassName(frame, TRANSPORT_CLASS_NAME) || hasClassName(frame, CLIENT_CLASS_NAME);
  }

  private static boolean hasClassName(StackTraceElement frame, Pattern pattern) {
    return pattern.matcher(frame.getClassName()).matches();
  }
}
