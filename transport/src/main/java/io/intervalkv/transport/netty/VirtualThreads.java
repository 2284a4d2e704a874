package io.intervalkv.transport.netty;

import java.lang.reflect.Method;

/** The methods for virtual threads, which the client's lowest Java release lacks. */
final class VirtualThreads {
  private VirtualThreads() {}

  static boolean isVirtual(Thread thread) {
    return thread.getClass().getName().equals("java.lang.VirtualThread");
  }

  /** May be called only once {@link #isVirtual} has returned true. */
  static void startThread(Runnable task) {
    try {
      StartMethodHolder.METHOD.invoke(null, task);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("Thread.startVirtualThread failed", exception);
    }
  }

  private static final class StartMethodHolder {
    static final Method METHOD = findMethod();

    private static Method findMethod() {
      try {
        return Thread.class.getMethod("startVirtualThread", Runnable.class);
      } catch (NoSuchMethodException exception) {
        throw new LinkageError("this JDK has no Thread.startVirtualThread", exception);
      }
    }
  }
}
