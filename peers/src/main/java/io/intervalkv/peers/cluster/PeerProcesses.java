package io.intervalkv.peers.cluster;

import io.intervalkv.bench.cluster.CpuList;
import io.intervalkv.localcluster.LocalClusterException;
import io.intervalkv.localcluster.Polling;
import io.intervalkv.localcluster.Signals;
import io.intervalkv.protocol.file.FileTrees;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The temporary directory and the processes of a peer. Both disappear when it is closed or this JVM
 * exits. After a SIGKILL of this JVM, only the directory remains.
 */
public final class PeerProcesses implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
  private static final int LOG_TAIL_LINE_COUNT = 5;

  /** PostgreSQL refuses to run as root. */
  private static final int NOBODY_ID = 65534;

  private final Path directory;
  private final CpuList cpus;
  private final String stopSignalName;
  private final boolean isRoot;
  private final Map<String, Process> processes = new LinkedHashMap<>();
  private final Thread shutdownHook = new Thread(this::removeAll);
  private boolean isRemoved;

  /** The signal {@code stopSignalName}, such as {@code KILL}, must end a server immediately. */
  public PeerProcesses(CpuList cpus, String stopSignalName) throws IOException {
    this.stopSignalName = stopSignalName;
    this.cpus = cpus;
    directory = Files.createTempDirectory("intervalkv-peer-").toRealPath();
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    isRoot = Files.getAttribute(directory, "unix:uid").equals(0);
    if (isRoot) {
      Files.setAttribute(directory, "unix:uid", NOBODY_ID);
    }
  }

  public Path getDirectory() {
    return directory;
  }

  public synchronized List<Long> getPids() {
    return processes.values().stream().map(Process::pid).toList();
  }

  /**
   * Starts a process whose output goes to {@code name.log}. The kernel stops it when the calling
   * thread ends.
   */
  public synchronized Process startProcess(
      String name, List<String> command, Map<String, String> environment) throws IOException {
    if (isRemoved) {
      throw new IOException("cannot start " + name + ", because the peer was stopped");
    }
    ProcessBuilder builder = new ProcessBuilder(new ArrayList<>(List.of("setpriv")));
    if (isRoot) {
      builder
          .command()
          .addAll(List.of("--reuid=" + NOBODY_ID, "--regid=" + NOBODY_ID, "--clear-groups"));
    }
    builder.command().add("--pdeathsig=" + stopSignalName);
    builder.command().addAll(command);
    builder.environment().putAll(environment);
    Process process =
        cpus.pinProcess(builder)
            .directory(directory.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectOutput(getLogFile(name).toFile())
            .redirectErrorStream(true)
            .start();
    processes.put(name, process);
    return process;
  }

  /** Runs a process that must exit with code 0. */
  public void runTool(String name, List<String> command, Map<String, String> environment)
      throws IOException {
    Process process = startProcess(name, command, environment);
    waitUntil(name + " exits", () -> !process.isAlive(), process);
    if (process.exitValue() != 0) {
      throw new LocalClusterException(name + " failed: " + readLogTail(name));
    }
    synchronized (this) {
      processes.remove(name);
    }
  }

  /** Throws after a timeout, or as soon as a server has exited. */
  public void waitUntil(String description, BooleanSupplier condition) {
    waitUntil(description, condition, null);
  }

  private void waitUntil(String description, BooleanSupplier condition, @Nullable Process tool) {
    boolean isMet =
        Polling.waitUntil(
            () -> {
              checkServers(tool);
              return condition.getAsBoolean();
            },
            TIMEOUT);
    if (!isMet) {
      throw new LocalClusterException(
          "timeout of %d s while waiting until %s".formatted(TIMEOUT.toSeconds(), description));
    }
  }

  private synchronized void checkServers(@Nullable Process tool) {
    processes.forEach(
        (name, process) -> {
          if (!process.isAlive() && !process.equals(tool)) {
            throw new LocalClusterException(
                "%s exited with code %d: %s"
                    .formatted(name, process.exitValue(), readLogTail(name)));
          }
        });
  }

  @Override
  public void close() {
    removeAll();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException shutdownInProgress) {
      // The hook runs concurrently, and finds nothing to remove.
    }
  }

  private synchronized void removeAll() {
    if (isRemoved) {
      return;
    }
    isRemoved = true;
    for (Process process : processes.values()) {
      if (process.isAlive()) {
        Signals.trySendSignal(process.toHandle(), stopSignalName);
      }
    }
    Polling.waitUntil(() -> processes.values().stream().noneMatch(Process::isAlive), STOP_TIMEOUT);
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
    FileTrees.deleteTree(directory);
  }

  private Path getLogFile(String name) {
    return directory.resolve(name + ".log");
  }

  private String readLogTail(String name) {
    try {
      List<String> lines = Files.readAllLines(getLogFile(name));
      return String.join(
          " ", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
