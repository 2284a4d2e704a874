package io.intervalkv.gateway;

import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.ServerTransportFilter;
import io.grpc.Status;
import io.intervalkv.gateway.v1.Error.Code;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the calls in progress and the bytes that they retain. It is a stream tracer, because only
 * a tracer sees the bytes of a message that is still arriving.
 *
 * <p>Up to {@code maxCallCount} calls that a {@link StallTracker} has marked do not count toward
 * that limit.
 */
final class CallBudget extends ServerStreamTracer.Factory {
  /** Charged for each request and row besides its bytes, for the objects that represent it. */
  static final int OBJECT_OVERHEAD_BYTES = 128;

  /**
   * The answer to a refused call depends on its first request. Each may receive this much of that,
   * and more while the bytes of all refused calls are within their own limit.
   */
  private static final int FREE_REFUSED_BYTES = 16 << 10;

  /** What HTTP/2 recommends, and what callers assume until they have the settings. */
  private static final int MIN_CONNECTION_CALL_COUNT = 100;

  private static final Attributes.Key<AtomicInteger> STALLED_COUNT_KEY =
      Attributes.Key.create("intervalkv-stalled-count");

  private static final Context.Key<Account> ACCOUNT_KEY = Context.key("intervalkv-account");

  private final int maxCallCount;
  private final long maxBufferedBytes;
  private final long maxRefusedBytes;
  private final AtomicLong refusedBytes = new AtomicLong();
  private final AtomicInteger callCount = new AtomicInteger();
  private final AtomicInteger admittedCount = new AtomicInteger();
  private final AtomicInteger stalledCount = new AtomicInteger();
  private final AtomicLong bufferedBytes = new AtomicLong();

  CallBudget(GatewaySettings settings) {
    this.maxCallCount = settings.maxCallCount();
    this.maxBufferedBytes = settings.maxBufferedBytes();
    this.maxRefusedBytes = Math.max(GatewaySettings.MAX_MESSAGE_BYTES, maxBufferedBytes / 2);
  }

  /** Returns a filter that gives each connection its own count of stalled calls. */
  static ServerTransportFilter createConnectionFilter() {
    return new ServerTransportFilter() {
      @Override
      public Attributes transportReady(Attributes attributes) {
        return attributes.toBuilder().set(STALLED_COUNT_KEY, new AtomicInteger()).build();
      }
    };
  }

  /** Returns the account of the call whose handler runs on this thread. */
  static Account getCurrentAccount() {
    return Objects.requireNonNull(ACCOUNT_KEY.get());
  }

  /**
   * Returns the limit of HTTP/2 streams, above which the calls of a connection wait in their
   * caller. Stalled calls get two thirds of it, so an outage cannot fill a connection. A low limit
   * would hide a growing backlog from the sessions, which then could not shed it.
   */
  int getMaxConnectionCallCount() {
    return Math.max(MIN_CONNECTION_CALL_COUNT, maxCallCount - maxCallCount / 4);
  }

  int getCallCount() {
    return callCount.get();
  }

  int getStalledCount() {
    return stalledCount.get();
  }

  private static boolean tryIncrement(AtomicInteger counter, long maxCount) {
    return counter.getAndUpdate(count -> count < maxCount ? count + 1 : count) < maxCount;
  }

  long getBufferedBytes() {
    return bufferedBytes.get();
  }

  @Override
  public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
    return new Account();
  }

  /** The share of one call. It is released when the stream and all retainers have finished. */
  final class Account extends ServerStreamTracer {
    private final boolean isCounted =
        tryIncrement(admittedCount, (long) maxCallCount + stalledCount.get());
    private boolean isStalled;
    private AtomicInteger connectionStalledCount = new AtomicInteger();
    private Context.@Nullable CancellableContext streamContext;
    private long chargedBytes;
    private long messageBytes;
    private long chargedRefusedBytes;
    private boolean isReceptionRefused;
    private Runnable oversizeHandler = () -> {};
    private int referenceCount = 1;
    private @Nullable RequestException refusal;
    private Consumer<RequestException> refusalHandler = _ -> {};

    private Account() {
      callCount.incrementAndGet();
      if (!isCounted) {
        refuseCall(
            Code.OVERLOADED,
            "the gateway has reached its limit of " + maxCallCount + " calls in progress");
      }
    }

    /**
     * Sets a handler that runs on any thread and must not block. It runs at the refusal, and again
     * if {@link #canAwaitRequest} then becomes false.
     */
    synchronized void setRefusalHandler(Consumer<RequestException> handler) {
      refusalHandler = handler;
      if (refusal != null) {
        handler.accept(refusal);
      }
    }

    /** Like {@link #setRefusalHandler}, for a request that has exceeded the message limit. */
    synchronized void setOversizeHandler(Runnable handler) {
      oversizeHandler = handler;
    }

    synchronized boolean isRefused() {
      return refusal != null;
    }

    /** Returns whether the call is refused for overload, but may receive its first request. */
    synchronized boolean canAwaitRequest() {
      return refusal != null && refusal.getCode() == Code.OVERLOADED && !isReceptionRefused;
    }

    /** Returns whether the call is now stalled. Half of the bytes are left to the other calls. */
    synchronized boolean tryStall() {
      if (!isStalled
          && referenceCount > 0
          && bufferedBytes.get() <= maxBufferedBytes / 2
          && connectionStalledCount.get() < getMaxConnectionCallCount() * 2L / 3
          && tryIncrement(stalledCount, maxCallCount)) {
        isStalled = true;
        connectionStalledCount.incrementAndGet();
      }
      return isStalled;
    }

    synchronized void endStall() {
      if (isStalled) {
        isStalled = false;
        stalledCount.decrementAndGet();
        connectionStalledCount.decrementAndGet();
      }
    }

    /** Returns false while no call is stalled, and one more could be. */
    boolean mayHaveOutage() {
      return stalledCount.get() > 0 || bufferedBytes.get() > maxBufferedBytes / 2;
    }

    /** Throws if the call has exceeded a limit, or has ended. */
    synchronized void checkAdmitted() {
      if (refusal != null) {
        throw refusal;
      }
      if (referenceCount == 0) {
        throw RequestException.createEndedException();
      }
    }

    /** Refuses the call if the bytes of all calls now exceed the limit. */
    synchronized void chargeBytes(long byteCount) {
      if (referenceCount == 0 || refusal != null) {
        return;
      }
      chargedBytes += byteCount;
      if (bufferedBytes.addAndGet(byteCount) > maxBufferedBytes) {
        refuseCall(
            Code.OVERLOADED,
            "the gateway has reached its limit of " + maxBufferedBytes + " buffered bytes");
      }
    }

    synchronized void releaseBytes(long byteCount) {
      long releasedBytes = Math.min(byteCount, chargedBytes);
      chargedBytes -= releasedBytes;
      bufferedBytes.addAndGet(-releasedBytes);
    }

    /** Keeps the share until {@link #releaseReference}, because a commit outlives its stream. */
    synchronized void addReference() {
      if (referenceCount++ == 0) {
        callCount.incrementAndGet();
        admittedCount.addAndGet(isCounted ? 1 : 0);
      }
    }

    /**
     * Keeps the share during {@code task}, unless it is already released. Otherwise a concurrent
     * end of the stream would release the bytes of work for which the task then adds a reference.
     */
    void runWithReference(Runnable task) {
      boolean isRetained = tryAddReference();
      try {
        task.run();
      } finally {
        if (isRetained) {
          releaseReference();
        }
      }
    }

    private synchronized boolean tryAddReference() {
      if (referenceCount == 0) {
        return false;
      }
      referenceCount++;
      return true;
    }

    synchronized void releaseReference() {
      if (--referenceCount == 0) {
        releaseBytes(chargedBytes);
        refusedBytes.addAndGet(-chargedRefusedBytes);
        chargedRefusedBytes = 0;
        admittedCount.addAndGet(isCounted ? -1 : 0);
        endStall();
        callCount.decrementAndGet();
      }
    }

    @Override
    public synchronized void serverCallStarted(ServerCallInfo<?, ?> callInfo) {
      connectionStalledCount =
          Objects.requireNonNullElse(
              callInfo.getAttributes().get(STALLED_COUNT_KEY), connectionStalledCount);
    }

    @Override
    public Context filterContext(Context context) {
      streamContext = context.withValue(ACCOUNT_KEY, this).withCancellation();
      return streamContext;
    }

    /**
     * Discards the unsent responses. gRPC has no method for that, but resets a stream whose context
     * ends with a timeout.
     */
    void resetStream() {
      Objects.requireNonNull(streamContext)
          .cancel(new TimeoutException("the caller has not read its responses"));
    }

    @Override
    public synchronized void inboundMessage(int sequenceNumber) {
      messageBytes = 0;
      chargeBytes(OBJECT_OVERHEAD_BYTES);
    }

    @Override
    public synchronized void inboundWireSize(long byteCount) {
      messageBytes += byteCount;
      if (messageBytes > GatewaySettings.MAX_MESSAGE_BYTES) {
        oversizeHandler.run();
      } else if (refusal == null) {
        chargeBytes(byteCount);
      } else if (canAwaitRequest() && referenceCount > 0 && messageBytes > FREE_REFUSED_BYTES) {
        chargedRefusedBytes += byteCount;
        if (refusedBytes.addAndGet(byteCount) > maxRefusedBytes) {
          isReceptionRefused = true;
          refusalHandler.accept(refusal);
        }
      }
    }

    @Override
    public void streamClosed(Status status) {
      releaseReference();
    }

    synchronized void refuseCall(Code code, String message) {
      if (refusal == null) {
        refusal = new RequestException(code, message);
        refusalHandler.accept(refusal);
      }
    }
  }
}
