package io.intervalkv.server.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Reads {@code CLOCK_MONOTONIC_RAW}. {@link System#nanoTime} is no substitute, because a time
 * service that corrects the wall clock changes its rate too, by up to 10%.
 */
final class RawClock {
  /** The same on Linux and macOS. */
  private static final int CLOCK_MONOTONIC_RAW = 4;

  private static final MethodHandle CLOCK_GETTIME = linkFunction();

  private RawClock() {}

  @SuppressWarnings("restricted") // The JVM options enable native access.
  private static MethodHandle linkFunction() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("clock_gettime"),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
        Linker.Option.critical(/* allowHeapAccess= */ true));
  }

  static long getNanos() {
    long[] timespec = new long[2];
    int status;
    try {
      status =
          (int) CLOCK_GETTIME.invokeExact(CLOCK_MONOTONIC_RAW, MemorySegment.ofArray(timespec));
    } catch (Throwable error) {
      throw new IllegalStateException("clock_gettime cannot be called", error);
    }
    if (status != 0) {
      throw new IllegalStateException("clock_gettime does not support CLOCK_MONOTONIC_RAW");
    }
    return timespec[0] * 1_000_000_000 + timespec[1];
  }
}
