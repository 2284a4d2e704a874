package io.intervalkv.cli.output;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Sets {@code O_NONBLOCK} on Linux. The JVM writes its own messages directly, also at safepoints
 * and before it exits after an {@code OutOfMemoryError}. With {@code -Xlog:async}, its exit still
 * blocks.
 */
final class NonBlockingDescriptors {
  // From the Linux headers of x86-64 and AArch64.
  private static final int O_WRONLY = 0x1;
  private static final int O_NOCTTY = 0x100;
  private static final int O_NONBLOCK = 0x800;
  private static final int F_GETFL = 3;
  private static final int F_SETFL = 4;
  private static final int S_IFMT = 0xF000;
  private static final int S_IFIFO = 0x1000;
  private static final int S_IFCHR = 0x2000;
  private static final int S_IFSOCK = 0xC000;

  private NonBlockingDescriptors() {}

  /** Does nothing for a regular file, a closed descriptor, or on another system. */
  static void setNonBlocking(int descriptor) {
    Path path = Path.of("/proc/self/fd/" + descriptor);
    int fileType = readFileType(path);
    boolean isReopened =
        (fileType == S_IFIFO || fileType == S_IFCHR) && reopenDescriptor(descriptor, path);
    // A socket, or the pipe of another user, cannot be opened again. It comes from a supervisor.
    if (!isReopened && (fileType == S_IFIFO || fileType == S_IFSOCK)) {
      callFunction(
          "fcntl", descriptor, F_SETFL, callFunction("fcntl", descriptor, F_GETFL, 0) | O_NONBLOCK);
    }
  }

  private static int readFileType(Path path) {
    try {
      return (int) Files.getAttribute(path, "unix:mode") & S_IFMT;
    } catch (IOException _) {
      return 0;
    }
  }

  /** The flags of the inherited open file description also apply to the processes that share it. */
  private static boolean reopenDescriptor(int descriptor, Path path) {
    try (Arena arena = Arena.ofConfined()) {
      int opened =
          callFunction(
              "open", arena.allocateFrom(path.toString()), O_WRONLY | O_NOCTTY | O_NONBLOCK, 0);
      if (opened < 0) {
        return false;
      }
      boolean isReplaced = callFunction("dup2", opened, descriptor) >= 0;
      return callFunction("close", opened) == 0 && isReplaced;
    }
  }

  /** The third argument of these C functions is variadic. */
  @SuppressWarnings("restricted") // The JVM options enable native access.
  private static int callFunction(String name, Object... arguments) {
    Linker linker = Linker.nativeLinker();
    MemoryLayout[] layouts =
        Arrays.stream(arguments)
            .map(argument -> argument instanceof Integer ? JAVA_INT : ADDRESS)
            .toArray(MemoryLayout[]::new);
    Linker.Option[] options =
        arguments.length > 2
            ? new Linker.Option[] {Linker.Option.firstVariadicArg(2)}
            : new Linker.Option[0];
    try {
      return (int)
          linker
              .downcallHandle(
                  linker.defaultLookup().findOrThrow(name),
                  FunctionDescriptor.of(JAVA_INT, layouts),
                  options)
              .invokeWithArguments(arguments);
    } catch (Throwable error) {
      throw new LinkageError("cannot call the C function " + name, error);
    }
  }
}
