package io.intervalkv.client;

/** Makes a call overflow the stack at each point at which it can. */
final class StackOverflows {
  private StackOverflows() {}

  /** Starts at the end of the stack, and repeats {@code call} one frame higher until it returns. */
  @SuppressWarnings("InfiniteRecursion") // The overflow ends it.
  static void runAtEachDepth(Runnable call) {
    try {
      runAtEachDepth(call);
    } catch (StackOverflowError error) {
      call.run();
    }
  }
}
