package io.intervalkv.server.runtime;

import com.sun.management.ThreadMXBean;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.scheduling.RealTimeScheduler;
import io.intervalkv.server.formation.NodeStartupException;
import io.intervalkv.server.node.NodeEnvironment;
import io.intervalkv.server.peer.PauseDetector;
import io.intervalkv.server.peer.SchedulingProbe;
import io.intervalkv.server.restart.AdmissionHistories;
import io.intervalkv.storage.engine.ReplaceableEngine;
import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.state.StateExecutors;
import io.intervalkv.transport.Acceptor;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.ConnectionRefusedException;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.netty.ConnectionLimits;
import io.intervalkv.transport.netty.LoopGroup;
import io.intervalkv.transport.netty.NettyEventLoop;
import io.intervalkv.transport.netty.NettyServer;
import io.intervalkv.transport.tls.TlsDirectory;
import java.lang.management.ManagementFactory;
import java.net.BindException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The sockets, threads, files and RocksDB databases of a node. */
final class LocalEnvironment implements NodeEnvironment {
  /** The queue depth of lookups on the disk. A new leader misses its caches with most of them. */
  private static final int READ_THREAD_COUNT = 16;

  /** A flush, a segment allocation and a snapshot read must not wait for each other. */
  private static final int BACKGROUND_THREAD_COUNT = 4;

  private final NodeAddress listenAddress;
  private final ConnectionLimits connectionLimits;
  private final @Nullable TlsDirectory tls;
  private final DataDirectory directory;
  private final TaskGuard guard;
  private final List<LoopResources> loops = new ArrayList<>();
  private final RealTimeScheduler scheduler = RealTimeScheduler.startScheduler();
  private final LoopGroup loopGroup = new LoopGroup(scheduler::wrapThreadBody);
  private final List<NettyEventLoop> nettyLoops = new ArrayList<>();
  private final List<GuardedEventLoop> guardedLoops = new ArrayList<>();
  private final List<ThreadExecutor> executors = new ArrayList<>();

  /** Has the policy of the loops, whose delays it estimates. */
  private final ScheduledThreadPoolExecutor probeThread =
      new ScheduledThreadPoolExecutor(1, createRealTimeFactory("scheduling-probe"));

  private volatile @Nullable NettyServer server;

  LocalEnvironment(
      NodeAddress listenAddress,
      ConnectionLimits connectionLimits,
      @Nullable TlsDirectory tls,
      DataDirectory directory,
      StopSignal stopSignal,
      PauseDetector pauseDetector) {
    this.listenAddress = listenAddress;
    this.connectionLimits = connectionLimits;
    this.tls = tls;
    this.directory = directory;
    this.guard = new TaskGuard(stopSignal, pauseDetector);
    loopGroup.enableSharedThreads();
    long intervalNanos = pauseDetector.getSampleIntervalNanos();
    var _ =
        probeThread.scheduleWithFixedDelay(
            guard::admitTask, 0, intervalNanos, TimeUnit.NANOSECONDS);
  }

  /** Starts the threads of the next loop. The caller closes {@code engine}. */
  void addLoop(ReplaceableEngine engine, AdmissionHistories admissionHistories) {
    String name = "loop-" + loops.size();
    NettyEventLoop nettyLoop =
        new NettyEventLoop(loopGroup, name, false, tls, guard::reportFailure);
    nettyLoops.add(nettyLoop);
    GuardedEventLoop loop = new GuardedEventLoop(nettyLoop, guard);
    guardedLoops.add(loop);
    StateExecutors stateExecutors =
        new StateExecutors(
            createExecutor(createFactory(name + "-write"), 1, loop::execute),
            createExecutor(createFactory(name + "-read"), READ_THREAD_COUNT, loop::execute),
            createExecutor(
                createFactory(name + "-background"), BACKGROUND_THREAD_COUNT, loop::execute));
    loops.add(
        new LoopResources(
            loop,
            (address, handshake, listener) ->
                nettyLoop.connect(address, handshake, new GuardedListener(listener, loop)),
            new LogWriteExecutor(
                loop, createExecutor(createRealTimeFactory(name + "-log"), 1, loop::execute)),
            stateExecutors,
            directory.openLogDirectory(loops.size()),
            engine,
            admissionHistories));
  }

  private static ThreadFactory createFactory(String name) {
    return Thread.ofPlatform().name(name + "-", 0).factory();
  }

  private ThreadFactory createRealTimeFactory(String name) {
    ThreadFactory factory = createFactory(name);
    return body -> factory.newThread(scheduler.wrapThreadBody(body));
  }

  private ThreadExecutor createExecutor(
      ThreadFactory factory, int threadCount, Executor callbackExecutor) {
    ThreadExecutor executor = new ThreadExecutor(factory, threadCount, callbackExecutor, guard);
    executors.add(executor);
    return executor;
  }

  @Override
  public List<LoopResources> getLoops() {
    return loops;
  }

  @Override
  public long getRawNanos() {
    return RawClock.getNanos();
  }

  @Override
  public SchedulingProbe getSchedulingProbe() {
    return new SleepingProbe(probeThread);
  }

  @Override
  public StorageDirectory getNodeDirectory() {
    return directory.openNodeDirectory();
  }

  @Override
  public void listen(List<Acceptor> acceptors) {
    try {
      server =
          NettyServer.listen(
              listenAddress,
              nettyLoops,
              IntStream.range(0, acceptors.size())
                  .mapToObj(index -> guardAcceptor(acceptors.get(index), guardedLoops.get(index)))
                  .toList(),
              connectionLimits);
    } catch (BindException exception) {
      throw new NodeStartupException(String.valueOf(exception.getMessage()), exception);
    }
  }

  private Acceptor guardAcceptor(Acceptor acceptor, GuardedEventLoop loop) {
    return new Acceptor() {
      @Override
      public ConnectionListener accept(Handshake handshake, Connection connection) {
        if (!guard.admitTask()) {
          throw new ConnectionRefusedException("the node is stopping");
        }
        return new GuardedListener(acceptor.accept(handshake, connection), loop);
      }

      @Override
      public boolean isMemberAddress(NodeAddress address) {
        return acceptor.isMemberAddress(address);
      }
    };
  }

  @Override
  public Map<String, Long> getProcessCounters() {
    long cpuNanos =
        ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class)
            .getProcessCpuTime();
    NettyServer listener = server;
    return Map.of(
        CounterNames.CLIENT_CONNECTIONS,
        listener == null ? 0L : listener.getSharedConnectionCount(),
        CounterNames.MAX_CLIENT_CONNECTIONS,
        (long) connectionLimits.sharedCount(),
        CounterNames.CONNECTIONS_REFUSED,
        listener == null ? 0L : listener.getRefusedConnectionCount(),
        CounterNames.CPU_MICROS,
        Math.max(0, cpuNanos / 1000),
        CounterNames.ALLOCATED_BYTES,
        ManagementFactory.getPlatformMXBean(ThreadMXBean.class).getTotalThreadAllocatedBytes(),
        CounterNames.MAX_COLLECTOR_PAUSE_MILLIS,
        CollectorPauses.PROCESS.getRecentMaxMillis(),
        CounterNames.PACKETS_SENT,
        nettyLoops.stream().mapToLong(NettyEventLoop::getSocketWriteCount).sum(),
        CounterNames.BYTES_SENT,
        nettyLoops.stream().mapToLong(NettyEventLoop::getSentBytes).sum());
  }

  /** Closes the sockets, and waits for all threads. */
  void stopThreads() {
    if (server != null) {
      server.close();
    }
    nettyLoops.forEach(NettyEventLoop::close);
    // A stalled task may still use the native storage engine, which is closed next.
    nettyLoops.forEach(NettyEventLoop::awaitTermination);
    executors.forEach(ThreadExecutor::close);
    probeThread.close();
    scheduler.close();
  }
}
