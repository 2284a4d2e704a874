package io.intervalkv.bench.machine;

import io.intervalkv.bench.measurement.JsonCodec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The client machines of one run, connected through the coordinator. All machines run the same
 * program, and call the same collective operations in the same order, from one thread. Only data
 * travels: no message selects what its receiver does next.
 */
public final class MachineGroup {
  /**
   * @param joinTimeout from the start of one machine until the last one has started
   * @param heartbeatTimeout after which a machine that sends no heartbeat is lost
   */
  public record Timeouts(Duration joinTimeout, Duration heartbeatTimeout) {
    public static final Timeouts DEFAULT =
        new Timeouts(Duration.ofSeconds(90), Duration.ofSeconds(15));
  }

  /** One machine's part in the run. */
  public interface Program<T> {
    T runProgram(MachineGroup group) throws IOException, InterruptedException;
  }

  private record Flags(Map<String, String> valuesByName) {}

  private static final Duration ERROR_DELIVERY_TIMEOUT = Duration.ofSeconds(2);

  private final MachineSettings settings;
  private final CompletableFuture<String> failure = new CompletableFuture<>();

  /** By the peer's index. Only the coordinator has more than one. */
  private final SortedMap<Integer, MachineLink> links = new TreeMap<>();

  private MachineGroup(MachineSettings settings) {
    this.settings = settings;
  }

  /**
   * Connects to the other machines, runs {@code program}, and waits until it has ended on the
   * coordinator. If any machine fails or is lost, this call throws on all of them. It then
   * interrupts {@code program}, but does not wait for it.
   */
  public static <T> T runGroup(MachineSettings settings, Timeouts timeouts, Program<T> program)
      throws IOException, InterruptedException {
    MachineGroup group = new MachineGroup(settings);
    if (settings.machineCount() == 1) {
      return program.runProgram(group);
    }
    try {
      Rendezvous rendezvous = new Rendezvous(settings, timeouts, group.failure);
      if (settings.isCoordinator()) {
        rendezvous.acceptMachines(group.links);
      } else {
        group.links.put(0, rendezvous.connectToCoordinator());
      }
      T result = group.runUntilFailure(program);
      group.links.values().forEach(MachineLink::sendEnd);
      for (MachineLink link : group.links.values()) {
        link.waitForEnd(Long.MAX_VALUE);
      }
      // The coordinator's result is complete, whatever happens to a machine after its last message.
      if (!settings.isCoordinator() && group.failure.isDone()) {
        throw new IOException(group.failure.join());
      }
      return result;
    } catch (IOException | RuntimeException exception) {
      group.sendError(Objects.requireNonNullElse(exception.getMessage(), exception.toString()));
      throw exception;
    } finally {
      group.links.values().forEach(MachineLink::close);
    }
  }

  public MachineSettings getSettings() {
    return settings;
  }

  /** Returns the bytes of all machines, by index, on the coordinator, and no element elsewhere. */
  public List<byte[]> gatherBytes(byte[] bytes) throws IOException, InterruptedException {
    if (!settings.isCoordinator()) {
      getCoordinatorLink().sendMessage(bytes);
      return List.of();
    }
    List<byte[]> messages = new ArrayList<>();
    messages.add(bytes);
    for (MachineLink link : links.values()) {
      messages.add(link.receiveMessage());
    }
    return messages;
  }

  /** Like {@link #gatherBytes}, for a value that has a JSON form. */
  public <T> List<T> gatherValues(T value, Class<T> type) throws IOException, InterruptedException {
    return gatherBytes(encodeValue(value)).stream().map(bytes -> decodeValue(bytes, type)).toList();
  }

  /** Returns the coordinator's {@code value} on every machine. The others may pass null. */
  public <T> T broadcastValue(@Nullable T value, Class<T> type)
      throws IOException, InterruptedException {
    if (!settings.isCoordinator()) {
      return decodeValue(getCoordinatorLink().receiveMessage(), type);
    }
    byte[] bytes = encodeValue(Objects.requireNonNull(value));
    links.values().forEach(link -> link.sendMessage(bytes));
    return value;
  }

  /** Returns the highest {@code value} of all machines, and so also waits for them. */
  public long findMaximum(long value) throws IOException, InterruptedException {
    return reduceValues(value, Math::max);
  }

  public void waitForMachines() throws IOException, InterruptedException {
    findMaximum(0);
  }

  /** Throws on the coordinator unless each machine has the same values in {@code flags}. */
  public void checkEqualFlags(Map<String, String> flags) throws IOException, InterruptedException {
    List<Flags> machines = gatherValues(new Flags(flags), Flags.class);
    for (int index = 1; index < machines.size(); index++) {
      for (Map.Entry<String, String> flag : flags.entrySet()) {
        String value = machines.get(index).valuesByName().get(flag.getKey());
        if (!flag.getValue().equals(value)) {
          throw new IllegalArgumentException(
              "%s is %s on machine %d, and %s on the coordinator"
                  .formatted(flag.getKey(), value, index, flag.getValue()));
        }
      }
    }
  }

  public long computeSum(long value) throws IOException, InterruptedException {
    return reduceValues(value, Long::sum);
  }

  /**
   * Sends element {@code i} to machine {@code i}, and returns what each machine sent to this one.
   */
  public List<byte[]> exchangeBytes(List<byte[]> bytesByDestination)
      throws IOException, InterruptedException {
    List<byte[]> receivedBytes = new ArrayList<>();
    if (!settings.isCoordinator()) {
      bytesByDestination.forEach(getCoordinatorLink()::sendMessage);
      while (receivedBytes.size() < settings.machineCount()) {
        receivedBytes.add(getCoordinatorLink().receiveMessage());
      }
      return receivedBytes;
    }
    receivedBytes.add(bytesByDestination.getFirst());
    links.forEach((index, link) -> link.sendMessage(bytesByDestination.get(index)));
    for (MachineLink source : links.values()) {
      receivedBytes.add(source.receiveMessage());
      for (MachineLink destination : links.values()) {
        destination.sendMessage(source.receiveMessage());
      }
    }
    return receivedBytes;
  }

  /** Is not collective: the coordinator answers at any time. */
  public ClockOffset measureClockOffset() throws IOException, InterruptedException {
    return settings.isCoordinator() ? ClockOffset.ZERO : getCoordinatorLink().measureClockOffset();
  }

  /** The program has its own thread, because not all of its waits end at an interrupt. */
  private <T> T runUntilFailure(Program<T> program) throws IOException, InterruptedException {
    CompletableFuture<T> result = new CompletableFuture<>();
    var _ = failure.thenAccept(reason -> result.completeExceptionally(new IOException(reason)));
    Thread thread =
        Thread.ofPlatform()
            .daemon()
            .name("machine-program")
            .start(
                () -> {
                  try {
                    result.complete(program.runProgram(this));
                  } catch (Throwable error) {
                    result.completeExceptionally(error);
                  }
                });
    try {
      return result.get();
    } catch (ExecutionException exception) {
      thread.interrupt();
      switch (exception.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case null, default -> throw new IllegalStateException(exception.getMessage(), exception);
      }
    }
  }

  private long reduceValues(long value, BinaryOperator<Long> operator)
      throws IOException, InterruptedException {
    return broadcastValue(
        gatherValues(value, Long.class).stream().reduce(operator).orElse(null), Long.class);
  }

  private void sendError(String reason) throws InterruptedException {
    links.values().forEach(link -> link.sendError(reason));
    long deadlineNanos = System.nanoTime() + ERROR_DELIVERY_TIMEOUT.toNanos();
    for (MachineLink link : links.values()) {
      link.waitForEnd(deadlineNanos - System.nanoTime());
    }
  }

  private MachineLink getCoordinatorLink() {
    return Objects.requireNonNull(links.get(0));
  }

  private static byte[] encodeValue(Object value) {
    return JsonCodec.formatValue(value).getBytes(StandardCharsets.UTF_8);
  }

  private static <T> T decodeValue(byte[] bytes, Class<T> type) {
    return JsonCodec.parseValue(new String(bytes, StandardCharsets.UTF_8), type);
  }
}
