package io.intervalkv.bench.worker;

import io.intervalkv.bench.fault.DyingSessions;
import io.intervalkv.bench.measurement.ClientResourceUse;
import io.intervalkv.bench.measurement.Recorder;
import io.intervalkv.bench.measurement.Timeline;
import io.intervalkv.bench.store.IntervalKvStore;
import io.intervalkv.bench.store.ReservationClient;
import io.intervalkv.bench.store.ReservationStore;
import io.intervalkv.bench.verification.RequestLog;
import io.intervalkv.bench.workload.RequestExecutor;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.localcluster.LoopbackPorts;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.scheduling.RealTimeScheduler;
import io.intervalkv.transport.netty.NettyEventLoop;
import io.intervalkv.transport.netty.NettyProxy;
import io.intervalkv.transport.netty.ProxySettings;
import io.intervalkv.transport.netty.Sockets;
import io.intervalkv.transport.tls.TlsDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A client process. Its argument is its request log, and {@link WorkerProtocol} controls it. */
public final class WorkerMain {
  private static final Duration LOG_FLUSH_INTERVAL = Duration.ofMillis(100);

  private final WorkerProtocol protocol = new WorkerProtocol(System.in, System.out);
  private final WorkerSettings settings;
  private final RequestLog log;

  private WorkerMain(Path logFile) throws IOException {
    log = new RequestLog(Files.newOutputStream(logFile, StandardOpenOption.WRITE));
    settings = protocol.receiveMessage(WorkerSettings.class);
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> exitWithError(error));
    WorkerMain worker = new WorkerMain(Path.of(arguments[0]));
    System.getProperties()
        .putIfAbsent(
            "jdk.virtualThreadScheduler.parallelism",
            Integer.toString(worker.settings.carrierCount()));
    if (worker.settings.role() == WorkerSettings.Role.PROXY) {
      worker.runProxy(WorkerProcess.getSocketFile(Path.of(arguments[0])));
    } else {
      worker.runSessions();
    }
  }

  /** The proxy serves until the process ends, because requests outlast the measured period. */
  private void runProxy(Path socketFile) throws IOException {
    NodeAddress address =
        Sockets.hasUnixSockets() && NodeAddress.isValidSocketPath(socketFile.toString())
            ? new NodeAddress(socketFile.toString(), 0)
            : new NodeAddress(LoopbackPorts.HOST, LoopbackPorts.findFreeRange(1));
    ConnectString cluster = ConnectString.parse(settings.connectString());
    Path tlsDirectory = cluster.tlsDirectory();
    if (tlsDirectory != null) {
      cluster =
          cluster.overrideTlsDirectory(tlsDirectory.resolveSibling(AccessRole.PROXY.toString()));
    }
    NettyProxy proxy =
        NettyProxy.start(
            new ProxySettings(
                address,
                cluster,
                /* isListenerPlaintext= */ true,
                /* isInsecure= */ false,
                ProxySettings.getDefaultLoopCount()),
            RealTimeScheduler.startScheduler()::wrapThreadBody);
    Thread.ofPlatform()
        .daemon()
        .name("proxy-watchdog")
        .start(() -> proxy.awaitTermination().ifPresent(WorkerMain::exitWithError));
    Timeline timeline = waitForStart(address.toString()).timeline();
    protocol.sendMessage(ClientResourceUse.measureUse(proxy::getSocketWriteCount, timeline).join());
  }

  private WorkerSettings.Start waitForStart(String sessionConnectString) throws IOException {
    protocol.sendMessage(sessionConnectString);
    WorkerSettings.Start start = protocol.receiveMessage(WorkerSettings.Start.class);
    Thread.ofPlatform().name("coordinator-watchdog").start(WorkerMain::exitAfterEndOfInput);
    return start;
  }

  private void runSessions() throws IOException, InterruptedException {
    Object result;
    try (ReservationStore store =
        ReservationStore.connect(
            settings.connectString(), settings.parameters(), settings.sessions())) {
      ReservationClient.LogOptions logOptions =
          new ReservationClient.LogOptions(
              log, settings.history(), settings.role() != WorkerSettings.Role.MEASURED);
      RequestExecutor executor = store.createExecutor(logOptions);
      WorkerSettings.Start start = waitForStart(settings.connectString());
      if (settings.role() == WorkerSettings.Role.DYING_SESSIONS) {
        result =
            new DyingSessions(
                    new NettyEventLoop(
                        "dying-sessions",
                        true,
                        TlsDirectory.openIfPresent(
                            ConnectString.parse(settings.connectString()).tlsDirectory()),
                        WorkerMain::exitWithError),
                    settings.connectString(),
                    settings.parameters(),
                    ((IntervalKvStore) store).getLayout(),
                    logOptions)
                .runSessions(start.timeline(), settings.clientIndex());
      } else {
        result = generateLoad(store, start, executor);
      }
    }
    log.flush();
    protocol.sendMessage(result);
  }

  private WorkerSettings.LoadResult generateLoad(
      ReservationStore store, WorkerSettings.Start start, RequestExecutor executor)
      throws InterruptedException {
    Timeline timeline = start.timeline();
    Recorder recorder = new Recorder(timeline.warmupSeconds(), timeline.seconds());
    Recorder unaffectedRecorder =
        settings.overloadedKeys().count() == 0 && settings.outageShardIds().isEmpty()
            ? null
            : new Recorder(timeline.warmupSeconds(), timeline.seconds());
    Thread.ofPlatform().daemon().name("request-log").start(this::flushLogPeriodically);
    CompletableFuture<ClientResourceUse> use =
        ClientResourceUse.measureUse(store::getPacketCount, timeline);
    Thread progressThread =
        Thread.ofPlatform().daemon().name("progress").start(() -> sendProgress(timeline, recorder));
    OpenLoopDriver driver =
        new OpenLoopDriver(
            settings, start, store.getLayout(), executor, recorder, unaffectedRecorder);
    driver.runSchedule();
    progressThread.join();
    return new WorkerSettings.LoadResult(
        recorder.createMeasurements(use.join()),
        unaffectedRecorder == null
            ? null
            : unaffectedRecorder.createMeasurements(ClientResourceUse.NONE),
        driver.createOutageRecord());
  }

  private void sendProgress(Timeline timeline, Recorder recorder) {
    int intervalCount =
        settings.role() == WorkerSettings.Role.MEASURED ? timeline.countProgressIntervals() : 0;
    try {
      for (int index = 0; index < intervalCount; index++) {
        Timeline.sleepUntil(
            timeline.getMeasurementStartMillis() + 1000L * timeline.getProgressSecond(index));
        protocol.sendMessage(recorder.takeProgress());
      }
    } catch (IOException | InterruptedException exception) {
      exitWithError(exception);
    }
  }

  private void flushLogPeriodically() {
    try {
      while (true) {
        Thread.sleep(LOG_FLUSH_INTERVAL);
        log.flush();
      }
    } catch (InterruptedException exception) {
      exitWithError(exception);
    }
  }

  /**
   * The operating system closes the pipe however the coordinator ends. Until then this thread keeps
   * the process, and so the sockets of silent sessions, alive.
   */
  private static void exitAfterEndOfInput() {
    try {
      System.in.readAllBytes();
    } catch (IOException exception) {
      exitWithError(exception);
    }
    Runtime.getRuntime().halt(0);
  }

  private static void exitWithError(Throwable error) {
    System.err.println("client process " + ProcessHandle.current().pid() + " failed: " + error);
    if (!(error instanceof DatabaseException || error instanceof IOException)) {
      error.printStackTrace();
    }
    Runtime.getRuntime().halt(1);
  }
}
