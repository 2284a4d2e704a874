package io.intervalkv.localcluster;

import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.file.FileTrees;
import io.intervalkv.protocol.file.PrivateFiles;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** One node of a {@link LocalCluster}, whether or not its process runs. Thread-safe. */
public final class NodeProcess {
  /** The exit code of a node that was removed from its cluster. */
  public static final int REMOVED_EXIT_CODE = 8;

  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);
  private static final String ERROR_PREFIX = "intervalkv: ";

  private final int number;
  private final LocalClusterSettings settings;
  private final Path clusterDirectory;
  private final Path directory;
  private final boolean isTemporary;
  private final BiFunction<NodeProcess, List<String>, ProcessBuilder> commandFactory;

  /** The last process that this object started. Otherwise the pid file identifies the process. */
  private @Nullable Process child;

  private long childLogOffset;
  private boolean isRetired;
  private NodeAddress listenAddress;

  NodeProcess(
      Path directory,
      LocalClusterSettings settings,
      int number,
      boolean isTemporary,
      BiFunction<NodeProcess, List<String>, ProcessBuilder> commandFactory) {
    this.commandFactory = commandFactory;
    this.number = number;
    this.settings = settings;
    this.clusterDirectory = Objects.requireNonNull(directory.getParent());
    this.directory = directory;
    this.isTemporary = isTemporary;
    this.listenAddress = settings.getAddress(number);
  }

  /** Returns the number in the name of the node's directory, which starts at 1. */
  public int getNumber() {
    return number;
  }

  public NodeAddress getAddress() {
    return settings.getAddress(number);
  }

  public Path getDirectory() {
    return directory;
  }

  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  /** Returns the file that receives the stdout and stderr of every process of this node. */
  public Path getLogFile() {
    return clusterDirectory.resolve("node" + number, "node.log");
  }

  /** Returns true also while the process is paused. */
  public boolean isRunning() {
    return findProcess().isPresent();
  }

  /** Returns the running process. A pid that another program has reused is never returned. */
  public synchronized Optional<ProcessHandle> findProcess() {
    if (child != null && child.isAlive()) {
      return Optional.of(child.toHandle());
    }
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(getPidFile()).strip()))
          .filter(
              process ->
                  process.info().arguments().stream()
                      .flatMap(Arrays::stream)
                      .anyMatch(getDataDirectoryFlag()::equals));
    } catch (NoSuchFileException | NumberFormatException exception) {
      return Optional.empty();
    } catch (IOException exception) {
      throw new LocalClusterException("cannot read " + getPidFile() + ": " + exception, exception);
    }
  }

  /** Starts the process unless it runs. Returns before the node serves. */
  public synchronized void start() {
    if (isRetired) {
      throw new LocalClusterException(
          "cannot start " + this + ": it is retired, or its cluster is closed");
    }
    if (isRunning()) {
      return;
    }
    List<String> arguments = new ArrayList<>(List.of("server", getDataDirectoryFlag()));
    arguments.add("--listen=" + listenAddress);
    arguments.addAll(settings.createServerFlags(number));
    long clusterId = ClusterIdFile.loadClusterId(clusterDirectory);
    if (clusterId != 0) {
      arguments.add("--cluster-id=%016x".formatted(clusterId));
    }
    if (settings.hasTls()) {
      arguments.add(
          "--tls-directory="
              + LocalCertificates.getTlsDirectory(clusterDirectory, AccessRole.NODE));
    }
    if (isTemporary) {
      arguments.add("--parent-pid=" + ProcessHandle.current().pid());
    }
    try {
      PrivateFiles.createDirectories(directory);
      ProcessBuilder builder = commandFactory.apply(this, arguments);
      // A new session receives no signals from the terminal. setsid keeps the pid, because a child
      // of the JVM does not lead a process group.
      builder.command().addFirst("setsid");
      childLogOffset = getLogFile().toFile().length();
      child =
          builder
              .redirectInput(new File("/dev/null"))
              .redirectOutput(Redirect.appendTo(getLogFile().toFile()))
              .redirectErrorStream(true)
              .start();
      Files.writeString(getPidFile(), child.pid() + "\n");
    } catch (IOException exception) {
      throw new LocalClusterException("cannot start " + this + ": " + exception, exception);
    }
  }

  /** Sends SIGKILL, and waits until the process has released its port and its files. */
  public synchronized void kill() {
    findProcess().ifPresent(this::killProcess);
  }

  /** Sends SIGTERM and waits for the exit. Sends SIGKILL after 30 s. */
  public synchronized void stop() {
    findProcess()
        .ifPresent(
            process -> {
              process.destroy();
              // A paused process handles SIGTERM only after SIGCONT. It may have exited already.
              Signals.trySendSignal(process, "CONT");
              if (!Polling.waitUntil(() -> hasExited(process), EXIT_TIMEOUT)) {
                killProcess(process);
              }
              if (child != null && !child.isAlive() && child.exitValue() == 0) {
                child = null; // A requested exit is no failure for checkNotFailed.
              }
            });
    try {
      Files.deleteIfExists(getPidFile());
    } catch (IOException exception) {
      throw new LocalClusterException("cannot delete " + getPidFile(), exception);
    }
  }

  /** Kills the process if it runs, and starts a new one. Returns before the node serves. */
  public synchronized void restart() {
    kill();
    start();
  }

  /** Sends SIGSTOP. The node's connections stay open. */
  public void pause() {
    sendSignal("STOP");
  }

  /** Sends SIGCONT. */
  public void resume() {
    sendSignal("CONT");
  }

  /** Like {@link #pause}, but returns false if the process has exited. */
  public boolean tryPause() {
    return trySendSignal("STOP");
  }

  /** Like {@link #resume}, but returns false if the process has exited. */
  public boolean tryResume() {
    return trySendSignal("CONT");
  }

  /** Kills the process, and deletes its data directory. Only a temporary cluster allows this. */
  public synchronized void wipeDisk() {
    if (!isTemporary) {
      throw new IllegalStateException("cannot wipe " + this + ": its cluster is not temporary");
    }
    kill();
    FileTrees.deleteTree(getDataDirectory());
  }

  /**
   * Returns a second machine with this node's flags and log file, but its own data directory and
   * listen address. The caller starts and kills it.
   */
  public NodeProcess createDuplicate() {
    Path duplicateDirectory = clusterDirectory.resolve("node" + number + "-duplicate");
    NodeProcess duplicate =
        new NodeProcess(duplicateDirectory, settings, number, isTemporary, commandFactory);
    duplicate.setListenAddress(new NodeAddress(LoopbackPorts.HOST, LoopbackPorts.findFreeRange(1)));
    return duplicate;
  }

  /** Leaves the advertised address to a proxy, from the next start on. */
  public synchronized void setListenAddress(NodeAddress address) {
    listenAddress = address;
  }

  public synchronized NodeAddress getListenAddress() {
    return listenAddress;
  }

  /** Kills the process and refuses later starts, which would recreate a deleted directory. */
  public synchronized void retire() {
    isRetired = true;
    kill();
  }

  synchronized boolean isRetired() {
    return isRetired;
  }

  /** Throws with the node's own error message if the last started process has failed. */
  synchronized void checkNotFailed() {
    if (child != null && !child.isAlive() && !isRetired && child.exitValue() != REMOVED_EXIT_CODE) {
      throw new LocalClusterException(
          "%s exited with code %d: %s".formatted(this, child.exitValue(), readErrorMessage()));
    }
  }

  private String readErrorMessage() {
    try (InputStream input = Files.newInputStream(getLogFile())) {
      input.skipNBytes(childLogOffset);
      List<String> lines =
          new String(input.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
      for (String line : lines.reversed()) {
        if (line.startsWith(ERROR_PREFIX)) {
          return line.substring(ERROR_PREFIX.length());
        }
      }
      return String.join("; ", lines.subList(Math.max(0, lines.size() - 3), lines.size()));
    } catch (IOException exception) {
      return "cannot read " + getLogFile() + ": " + exception;
    }
  }

  private void killProcess(ProcessHandle process) {
    process.destroyForcibly();
    if (!Polling.waitUntil(() -> hasExited(process), EXIT_TIMEOUT)) {
      throw new LocalClusterException(
          "%s with pid %d still runs after SIGKILL".formatted(this, process.pid()));
    }
  }

  /**
   * A zombie counts as alive, and stays one in a container whose init process reaps no orphans. It
   * holds its port and its locks until its last thread has exited.
   */
  private boolean hasExited(ProcessHandle process) {
    if (child != null && child.pid() == process.pid()) {
      return !child.isAlive();
    }
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
      return !process.isAlive()
          || (status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n"));
    } catch (IOException exception) {
      return !process.isAlive();
    }
  }

  private boolean trySendSignal(String signalName) {
    return findProcess().map(process -> Signals.trySendSignal(process, signalName)).orElse(false);
  }

  private void sendSignal(String signalName) {
    if (!trySendSignal(signalName)) {
      throw new LocalClusterException(
          "cannot send SIG" + signalName + ": " + this + " does not run");
    }
  }

  private String getDataDirectoryFlag() {
    return "--data-directory=" + getDataDirectory();
  }

  private Path getPidFile() {
    return directory.resolve("pid");
  }

  @Override
  public String toString() {
    return "node" + number + " (" + getAddress() + ")";
  }
}
