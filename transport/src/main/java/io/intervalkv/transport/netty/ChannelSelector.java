package io.intervalkv.transport.netty;

import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoEvent;
import io.netty.channel.nio.NioIoHandle;
import io.netty.channel.nio.NioIoOps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The channels of a {@link SessionIoLoop}. Unlike Netty's handlers, it separates the wait for
 * events from their dispatch, so that one thread can wait while another runs the loop. It uses the
 * JDK's selector, in which a virtual thread releases its carrier.
 */
final class ChannelSelector {
  private final Selector selector;

  /** Filled by the polling thread, and then emptied by the running thread. */
  private final List<Registration> readyRegistrations = new ArrayList<>(1);

  private final Consumer<SelectionKey> readyKeyHandler = this::addReadyKey;
  private volatile boolean hasEvents;

  /** Confined to the running thread. */
  private long changeCount;

  ChannelSelector() {
    try {
      selector = Selector.open();
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot open a selector", exception);
    }
  }

  IoRegistration registerChannel(NioIoHandle handle) throws IOException {
    Registration registration = new Registration(handle);
    handle.registered();
    return registration;
  }

  /** Returns how often a channel was closed or has changed the operations that it waits for. */
  long getChangeCount() {
    return changeCount;
  }

  boolean hasEvents() {
    return hasEvents;
  }

  /**
   * Requires that {@link #hasEvents} is false.
   *
   * @param timeoutMillis 0 does not wait, and {@link Long#MAX_VALUE} has no limit
   */
  void pollEvents(long timeoutMillis) {
    try {
      if (timeoutMillis == 0) {
        selector.selectNow(readyKeyHandler);
      } else {
        selector.select(readyKeyHandler, timeoutMillis == Long.MAX_VALUE ? 0 : timeoutMillis);
      }
      hasEvents = !readyRegistrations.isEmpty();
    } catch (ClosedSelectorException exception) {
      // The loop has terminated.
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot wait for socket events", exception);
    }
  }

  /** Ends the present or the next wait of {@link #pollEvents}. Thread-safe. */
  void wakeUpPoller() {
    selector.wakeup();
  }

  void dispatchEvents() {
    if (!hasEvents) {
      return;
    }
    try {
      for (Registration registration : readyRegistrations) {
        if (registration.isValid()) {
          registration.handle.handle(registration, registration);
        }
      }
    } finally {
      readyRegistrations.clear();
      hasEvents = false;
    }
  }

  void close() throws Exception {
    for (SelectionKey key : List.copyOf(selector.keys())) {
      ((Registration) key.attachment()).handle.close();
    }
    selector.close();
  }

  private void addReadyKey(SelectionKey key) {
    Registration registration = (Registration) key.attachment();
    try {
      registration.readyOps = key.readyOps();
      readyRegistrations.add(registration);
    } catch (CancelledKeyException exception) {
      // The running thread has just closed the channel.
    }
  }

  /** The selector applies a change only when a wait begins. */
  private void recordChange() {
    changeCount++;
    selector.wakeup();
  }

  private final class Registration implements IoRegistration, NioIoEvent {
    private final NioIoHandle handle;
    private final SelectionKey key;
    private int readyOps;
    private boolean isCancelled;

    Registration(NioIoHandle handle) throws IOException {
      this.handle = handle;
      this.key = handle.selectableChannel().register(selector, 0, this);
    }

    @Override
    public NioIoOps ops() {
      return NioIoOps.valueOf(readyOps);
    }

    @Override
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // Netty's signature.
    public <T> T attachment() {
      return (T) key;
    }

    @Override
    public boolean isValid() {
      return key.isValid();
    }

    @Override
    public long submit(IoOps ops) {
      if (!isValid()) {
        return -1;
      }
      int interestOps = ((NioIoOps) ops).value();
      key.interestOps(interestOps);
      recordChange();
      return interestOps;
    }

    @Override
    public boolean cancel() {
      if (isCancelled) {
        return false;
      }
      isCancelled = true;
      key.cancel();
      recordChange();
      handle.unregistered();
      return true;
    }
  }
}
