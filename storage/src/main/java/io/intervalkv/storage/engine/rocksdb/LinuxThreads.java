package io.intervalkv.storage.engine.rocksdb;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** The scheduling policies and statistics of the threads of this process. See sched(7). */
final class LinuxThreads {
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_IDLE = 5;
  private static final int PRIO_PROCESS = 0;

  /** A {@code sched_param} with the priority 0, which both policies require. */
  private static final MemorySegment SCHED_PARAM = Arena.global().allocate(JAVA_INT);

  private static final MethodHandle GETTID = linkFunction("gettid");
  private static final MethodHandle GETPRIORITY = linkFunction("getpriority", JAVA_INT, JAVA_INT);
  private static final MethodHandle SETPRIORITY =
      linkFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);
  private static final MethodHandle SCHED_SETSCHEDULER =
      linkFunction("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS);

  /**
   * @param waitNanos the time in a run queue, which is counted only once the thread runs again
   */
  record Times(long cpuNanos, long waitNanos) {}

  private LinuxThreads() {}

  @SuppressWarnings("restricted") // The JVM options enable native access.
  private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }

  private static int callFunction(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable error) {
      throw new LinkageError("cannot call the C function " + function, error);
    }
  }

  static int getThreadId() {
    return callFunction(GETTID);
  }

  /** Selects {@code SCHED_IDLE} or the default policy, and returns false if that is refused. */
  static boolean setIdlePolicy(int threadId, boolean isIdle) {
    int policy = isIdle ? SCHED_IDLE : SCHED_OTHER;
    return callFunction(SCHED_SETSCHEDULER, threadId, policy, SCHED_PARAM) == 0;
  }

  /**
   * Returns whether a thread may leave {@code SCHED_IDLE}. The kernel has the same rule for that as
   * for restoring a nice value: {@code CAP_SYS_NICE} or {@code RLIMIT_NICE}. If the result is
   * false, the nice value of the calling thread stays higher by 1.
   */
  static boolean testPriorityRestoration() {
    int threadId = getThreadId();
    int niceValue = callFunction(GETPRIORITY, PRIO_PROCESS, threadId);
    callFunction(SETPRIORITY, PRIO_PROCESS, threadId, niceValue + 1);
    // At the highest nice value, the first call has no effect, and the second one proves nothing.
    return callFunction(GETPRIORITY, PRIO_PROCESS, threadId) > niceValue
        && callFunction(SETPRIORITY, PRIO_PROCESS, threadId, niceValue) == 0;
  }

  static Times readTimes(int threadId) throws IOException {
    String[] fields = readFile(threadId, "schedstat").split(" ", -1);
    return new Times(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
  }

  static boolean isRunnable(int threadId) throws IOException {
    String status = readFile(threadId, "stat");
    // The state follows the thread's name, which may contain any character.
    return status.startsWith(") R", status.lastIndexOf(')'));
  }

  private static String readFile(int threadId, String name) throws IOException {
    return Files.readString(
        Path.of("/proc/self/task/" + threadId, name), StandardCharsets.ISO_8859_1);
  }
}
