package io.intervalkv.bench.worker;

import io.intervalkv.bench.cluster.CpuList;
import io.intervalkv.bench.verification.LoggedRequest;
import io.intervalkv.bench.verification.RequestLog;
import io.intervalkv.localcluster.HeapOptions;
import io.intervalkv.localcluster.JavaCommand;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** A machine's handle on a {@link WorkerMain} process and its request log. */
public final class WorkerProcess implements AutoCloseable {
  private static final long MAX_HEAP_MEBIBYTES = 1024;

  /** Far above every timeout of the client, so it only ends the wait for a hung process. */
  private static final long REPLY_TIMEOUT_SECONDS = 120;

  private final WorkerSettings settings;
  private final Path logFile;
  private final InputStream logInput;
  private final Process process;
  private final WorkerProtocol protocol;

  public WorkerProcess(WorkerSettings settings, CpuList cpus) throws IOException {
    this.settings = settings;
    logFile = Files.createTempFile("intervalkv-bench-", ".log");
    logFile.toFile().deleteOnExit();
    getSocketFile(logFile).toFile().deleteOnExit();
    logInput = Files.newInputStream(logFile);
    process =
        cpus.pinProcess(
                JavaCommand.createProcessBuilder(
                    settings.role() == WorkerSettings.Role.MEASURED
                        ? HeapOptions.createPretouched(MAX_HEAP_MEBIBYTES)
                        : HeapOptions.createGrowing(MAX_HEAP_MEBIBYTES),
                    WorkerMain.class.getName(),
                    List.of(logFile.toString())))
            .redirectError(Redirect.INHERIT)
            .start();
    protocol = new WorkerProtocol(process.getInputStream(), process.getOutputStream());
    protocol.sendMessage(settings);
  }

  /** Returns the path on which the worker listens if it is a proxy. */
  static Path getSocketFile(Path logFile) {
    return Path.of(logFile + ".sock").toAbsolutePath();
  }

  public WorkerSettings.Role getRole() {
    return settings.role();
  }

  /** Returns the connect string for sessions, which for a proxy is its own address. */
  public String waitUntilConnected() throws IOException, InterruptedException {
    String connectString = receiveResult(String.class);
    // Both processes have opened the file. Without a name it disappears however they end.
    Files.delete(logFile);
    return connectString;
  }

  public void startRun(WorkerSettings.Start start) throws IOException {
    protocol.sendMessage(start);
  }

  /** Waits for the worker's next message. A worker completes its log before it sends its result. */
  public <T> T receiveResult(Class<T> type) throws IOException, InterruptedException {
    FutureTask<T> reception = new FutureTask<>(() -> protocol.receiveMessage(type));
    Thread.ofPlatform().daemon().name("worker-reader").start(reception);
    try {
      return reception.get(REPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException exception) {
      throw new IOException(this + " failed: " + exception.getCause(), exception);
    } catch (TimeoutException exception) {
      throw new IOException(this + " sent no result in " + REPLY_TIMEOUT_SECONDS + " s", exception);
    }
  }

  /** Sends SIGKILL to a process that must still run, and waits for its exit. */
  public void kill() throws IOException, InterruptedException {
    if (!process.isAlive()) {
      throw new IOException(this + " exited early with code " + process.exitValue());
    }
    process.destroyForcibly().waitFor();
  }

  /** May be called once, after the result was received or the process was killed. */
  public void readLog(Consumer<LoggedRequest> consumer) throws IOException {
    RequestLog.readEntries(logInput, consumer);
  }

  @Override
  public void close() throws IOException {
    process.destroyForcibly().onExit().join();
    logInput.close();
    Files.deleteIfExists(logFile);
    Files.deleteIfExists(getSocketFile(logFile));
  }

  @Override
  public String toString() {
    String name =
        getRole() == WorkerSettings.Role.PROXY
            ? "proxy process"
            : "client process " + settings.clientIndex();
    return name + " (pid " + process.pid() + ")";
  }
}
