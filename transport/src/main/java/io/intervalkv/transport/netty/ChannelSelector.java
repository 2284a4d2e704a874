package io.intervalkv.transport.netty;

import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoEvent;
import io.netty.channel.nio.NioIoHandle;
import io.netty.channel.nio.NioIoOps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The channels of a {@link SessionIoLoop}. Unlike Netty's handlers, it separates the wait for
 * events from their dispatch, so that one thread can wait while another runs the loop. It uses the
 * JDK's selector, in which a virtual thread releases its carrier.
 */
final class ChannelSelector {
  /** The operations for which a channel is ready. */
  record Event(Registration registration, NioIoOps ops) implements NioIoEvent {}

  /** Opens a selector, which needs two file descriptors. */
  interface SelectorOpener {
    Selector openSelector() throws IOException;
  }

  private volatile Selector selector = openSelector();

  /** Tests replace it. */
  volatile SelectorOpener replacementOpener = Selector::open;

  private @Nullable Selector replacement;

  /** Confined to the running thread, like all methods that are neither static nor thread-safe. */
  private long changeCount;

  private final Set<Registration> registrations = new LinkedHashSet<>();

  private static Selector openSelector() {
    try {
      return Selector.open();
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot open a selector", exception);
    }
  }

  static void closeSelector(Selector selector) {
    try {
      selector.close();
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot close a selector", exception);
    }
  }

  /** Thread-safe. */
  Selector getSelector() {
    return selector;
  }

  /** Precedes {@link #replaceSelector}. Returns false while the process has no free descriptor. */
  boolean tryOpenReplacement() {
    try {
      replacement = replacementOpener.openSelector();
      return true;
    } catch (IOException exception) {
      return false;
    }
  }

  /** Moves the channels away from a selector whose lock is held. Its poller must close it. */
  Selector replaceSelector() {
    Selector replaced = selector;
    selector = Objects.requireNonNull(replacement);
    registrations.forEach(Registration::moveKey);
    replaced.wakeup();
    return selector;
  }

  IoRegistration registerChannel(NioIoHandle handle) throws IOException {
    Registration registration = new Registration(handle);
    registrations.add(registration);
    handle.registered();
    return registration;
  }

  /** Returns how often a channel was closed or has changed the operations that it waits for. */
  long getChangeCount() {
    return changeCount;
  }

  /**
   * @param timeoutMillis 0 does not wait, and {@link Long#MAX_VALUE} has no limit
   */
  static List<Event> pollEvents(Selector selector, long timeoutMillis) {
    List<Event> events = new ArrayList<>(1);
    Consumer<SelectionKey> collector =
        key -> {
          try {
            events.add(
                new Event((Registration) key.attachment(), NioIoOps.valueOf(key.readyOps())));
          } catch (CancelledKeyException exception) {
            // The running thread has just closed the channel.
          }
        };
    try {
      if (timeoutMillis == 0) {
        selector.selectNow(collector);
      } else {
        selector.select(collector, timeoutMillis == Long.MAX_VALUE ? 0 : timeoutMillis);
      }
    } catch (ClosedSelectorException exception) {
      // The loop has terminated.
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot wait for socket events", exception);
    }
    return events;
  }

  static void dispatchEvents(List<Event> events) {
    for (Event event : events) {
      if (event.registration.isValid()) {
        event.registration.handle.handle(event.registration, event);
      }
    }
  }

  void closeChannels() throws Exception {
    for (Registration registration : List.copyOf(registrations)) {
      registration.handle.close();
    }
  }

  /** The selector applies a change only when a wait begins. */
  private void recordChange() {
    changeCount++;
    selector.wakeup();
  }

  final class Registration implements IoRegistration {
    private final NioIoHandle handle;
    private SelectionKey key;

    /** The key cannot provide them once a replaced poller has closed its selector. */
    private int interestOps;

    Registration(NioIoHandle handle) throws IOException {
      this.handle = handle;
      this.key = handle.selectableChannel().register(selector, 0, this);
    }

    private void moveKey() {
      try {
        key.cancel();
        key = handle.selectableChannel().register(selector, interestOps, this);
      } catch (ClosedChannelException exception) {
        // Netty cancels the registration of a closed channel in a later task.
      }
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
      interestOps = ((NioIoOps) ops).value();
      key.interestOps(interestOps);
      recordChange();
      return interestOps;
    }

    @Override
    public boolean cancel() {
      if (!registrations.remove(this)) {
        return false;
      }
      key.cancel();
      recordChange();
      handle.unregistered();
      return true;
    }
  }
}
