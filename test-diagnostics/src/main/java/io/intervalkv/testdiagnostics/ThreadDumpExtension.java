package io.intervalkv.testdiagnostics;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.PreInterruptCallback;
import org.junit.jupiter.api.extension.PreInterruptContext;

/** Prints all threads when a test times out. JUnit's own dump omits virtual threads. */
public final class ThreadDumpExtension implements PreInterruptCallback {
  @Override
  public void beforeThreadInterrupt(PreInterruptContext interrupt, ExtensionContext context)
      throws IOException {
    Path directory = Files.createTempDirectory("intervalkv-threads-");
    Path file = directory.resolve("threads.txt").toAbsolutePath();
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .dumpThreads(file.toString(), HotSpotDiagnosticMXBean.ThreadDumpFormat.TEXT_PLAIN);
    System.out.printf(
        "Threads at the timeout of %s:%n%s", context.getUniqueId(), Files.readString(file));
    Files.delete(file);
    Files.delete(directory);
  }
}
