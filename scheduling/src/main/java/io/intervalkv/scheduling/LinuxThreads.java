package io.intervalkv.scheduling;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.FileInputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;

/** The scheduling policies and statistics of the threads of this process. See sched(7). */
public final class LinuxThreads {
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_FIFO = 1;
  private static final int SCHED_IDLE = 5;
  private static final int SCHED_RESET_ON_FORK = 0x40000000;
  private static final int PRIO_PROCESS = 0;

  /** The size of a mask of 8,192 CPUs, which is the kernel's maximum. */
  private static final long CPU_MASK_BYTES = 1024;

  /** The number of {@code gettid} on x86-64. glibc has a function for it only since 2.30. */
  private static final long SYS_GETTID = 186;

  // See ioprio_set(2), for which glibc has no function.
  private static final long SYS_IOPRIO_SET = 251;
  private static final long SYS_IOPRIO_GET = 252;
  private static final int IOPRIO_WHO_PROCESS = 1;
  private static final int IOPRIO_CLASS_SHIFT = 13;
  private static final int IOPRIO_CLASS_NONE = 0;
  private static final int IOPRIO_CLASS_BE = 2;

  private static final MethodHandle SYSCALL =
      linkFunction("syscall", JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT);
  private static final MethodHandle GETPRIORITY = linkFunction("getpriority", JAVA_INT, JAVA_INT);
  private static final MethodHandle SETPRIORITY =
      linkFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);
  private static final MethodHandle SCHED_SETSCHEDULER =
      linkFunction("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS);
  private static final MethodHandle SCHED_GETAFFINITY =
      linkFunction("sched_getaffinity", JAVA_INT, JAVA_LONG, ADDRESS);

  /**
   * @param waitNanos the time in a run queue, which is counted only once the thread runs again
   */
  public record Times(long cpuNanos, long waitNanos) {
    long getRunnableNanos() {
      return cpuNanos + waitNanos;
    }
  }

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

  public static int getThreadId() {
    return callFunction(SYSCALL, SYS_GETTID, 0, 0, 0);
  }

  /**
   * Selects {@code SCHED_IDLE} or the default policy, and returns false if that is refused. The
   * thread keeps its I/O priority.
   */
  public static boolean setIdlePolicy(int threadId, boolean isIdle) {
    if (isIdle && getIoPriority(threadId) >> IOPRIO_CLASS_SHIFT == IOPRIO_CLASS_NONE) {
      // Without an explicit class, SCHED_IDLE implies the idle I/O class, which a busy disk
      // starves.
      // This level is the one that the kernel derives from the nice value.
      int level = (callFunction(GETPRIORITY, PRIO_PROCESS, threadId) + 20) / 5;
      callFunction(
          SYSCALL,
          SYS_IOPRIO_SET,
          IOPRIO_WHO_PROCESS,
          threadId,
          (IOPRIO_CLASS_BE << IOPRIO_CLASS_SHIFT) | level);
    }
    return setPolicy(threadId, isIdle ? SCHED_IDLE : SCHED_OTHER, 0);
  }

  /** Returns the I/O class and level in the encoding of ioprio_get(2), or -1 after an error. */
  static int getIoPriority(int threadId) {
    return callFunction(SYSCALL, SYS_IOPRIO_GET, IOPRIO_WHO_PROCESS, threadId, 0);
  }

  /**
   * Selects {@code SCHED_FIFO}, or the default policy if {@code priority} is 0, and returns false
   * if that is refused. Threads that {@code threadId} starts have the default policy.
   */
  static boolean setRealTimePriority(int threadId, int priority) {
    // Only CAP_SYS_NICE may clear the flag, so the default policy keeps it.
    return setPolicy(
        threadId, (priority > 0 ? SCHED_FIFO : SCHED_OTHER) | SCHED_RESET_ON_FORK, priority);
  }

  private static boolean setPolicy(int threadId, int policy, int priority) {
    try (Arena arena = Arena.ofConfined()) {
      return callFunction(
              SCHED_SETSCHEDULER, threadId, policy, arena.allocateFrom(JAVA_INT, priority))
          == 0;
    }
  }

  /** Returns the CPU affinity of the calling thread, or an empty set if that is refused. */
  static BitSet getAllowedCpus() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(CPU_MASK_BYTES, Long.BYTES);
      callFunction(SCHED_GETAFFINITY, 0, CPU_MASK_BYTES, mask);
      return BitSet.valueOf(mask.toArray(JAVA_LONG));
    }
  }

  /**
   * Returns whether a thread may leave {@code SCHED_IDLE}. The kernel has the same rule for that as
   * for restoring a nice value: {@code CAP_SYS_NICE} or {@code RLIMIT_NICE}. If the result is
   * false, the nice value of the calling thread stays higher by 1.
   */
  public static boolean testPriorityRestoration() {
    int threadId = getThreadId();
    int niceValue = callFunction(GETPRIORITY, PRIO_PROCESS, threadId);
    callFunction(SETPRIORITY, PRIO_PROCESS, threadId, niceValue + 1);
    // At the highest nice value, the first call has no effect, and the second one proves nothing.
    return callFunction(GETPRIORITY, PRIO_PROCESS, threadId) > niceValue
        && callFunction(SETPRIORITY, PRIO_PROCESS, threadId, niceValue) == 0;
  }

  public static Times readTimes(int threadId) throws IOException {
    String[] fields = readFile(threadId, "schedstat").split(" ", -1);
    return new Times(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
  }

  public static boolean isRunnable(int threadId) throws IOException {
    String status = readFile(threadId, "stat");
    // The state follows the thread's name, which may contain any character.
    return status.startsWith(") R", status.lastIndexOf(')'));
  }

  private static String readFile(int threadId, String name) throws IOException {
    return readFile("/proc/self/task/" + threadId + "/" + name);
  }

  static String readFile(String path) throws IOException {
    // A channel runs far more Java code, which is never hot at ten samples a second.
    try (FileInputStream input = new FileInputStream(path)) {
      return new String(input.readAllBytes(), StandardCharsets.ISO_8859_1);
    }
  }
}
