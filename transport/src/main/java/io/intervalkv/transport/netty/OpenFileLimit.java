package io.intervalkv.transport.netty;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The limit of this process on open files. The JVM raises it to the hard limit when it starts. */
public final class OpenFileLimit {
  private static final int MAX_COUNT = 1 << 20;

  private OpenFileLimit() {}

  public static int getMaxCount() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            && system.getMaxFileDescriptorCount() > 0
        ? (int) Math.min(system.getMaxFileDescriptorCount(), MAX_COUNT)
        : MAX_COUNT;
  }
}
