package io.intervalkv.client.internal;

/**
 * Makes an application's stack overflow occur before the client changes shared state. An overflow
 * in the middle of such a change would end the session, or corrupt the loop's task queue.
 */
final class StackReserve {
  /** With at least 48 bytes per frame, that is about 20 KiB. */
  private static final int FRAME_COUNT = 400;

  private StackReserve() {}

  /** Throws {@link StackOverflowError} if the calling thread is near the end of its stack. */
  static void checkReserve() {
    long unused = pushFrames(FRAME_COUNT, 0, 0, 0, 0);
  }

  /** Each argument is used after the recursive call, so that a compiled frame must store it. */
  private static long pushFrames(int count, long first, long second, long third, long fourth) {
    if (count == 0) {
      return first;
    }
    long result = pushFrames(count - 1, second, third, fourth, first + count);
    return ((result ^ first) * second + third) * fourth;
  }
}
