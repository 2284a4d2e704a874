package io.intervalkv.bench.fault;

import io.intervalkv.bench.fault.DyingConnector.Death;
import io.intervalkv.bench.measurement.RequestResult;
import io.intervalkv.bench.measurement.Timeline;
import io.intervalkv.bench.store.ReservationClient;
import io.intervalkv.bench.store.ReservationKeys;
import io.intervalkv.bench.workload.AttemptObserver;
import io.intervalkv.bench.workload.Booking;
import io.intervalkv.bench.workload.BookingGenerator;
import io.intervalkv.bench.workload.HotSet;
import io.intervalkv.bench.workload.RequestExecutor;
import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.bench.workload.ReservationRequest;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.transport.netty.NettyEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Opens 1,000 sessions a minute. Each runs the production client on the workload's keys, and dies
 * in the commit of a booking or of its release. Half close their sockets, and half go silent.
 */
public final class DyingSessions {
  private static final List<CommitStep> STEPS = List.of(CommitStep.values());
  private static final long INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(1) / 1000;

  /** Twice the time that recovery may take, so that the close cannot be what triggers it. */
  private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A session whose bookings all sell out or fail ends without a death. */
  private static final int MAX_BOOKING_COUNT = 10;

  /** The sessions that died, by the step of the commit and by whether they closed their sockets. */
  public record DeathCounts(Map<String, Integer> countsByKind) {
    public int getTotal() {
      return countsByKind.values().stream().mapToInt(Integer::intValue).sum();
    }
  }

  private final NettyEventLoop loop;
  private final ConnectString cluster;
  private final ReservationParameters parameters;
  private final ReservationKeys keys;
  private final ReservationClient.LogOptions logOptions;

  public DyingSessions(
      NettyEventLoop loop,
      String connectString,
      ReservationParameters parameters,
      ReservationKeys keys,
      ReservationClient.LogOptions logOptions) {
    this.loop = loop;
    this.cluster = ConnectString.parse(connectString);
    this.parameters = parameters;
    this.keys = keys;
    this.logOptions = logOptions;
  }

  /** Runs sessions during the measured period, and returns how many died in a commit. */
  public DeathCounts runSessions(Timeline timeline, int firstClientIndex)
      throws InterruptedException {
    List<CompletableFuture<Optional<Death>>> deaths = new ArrayList<>();
    for (long startMillis = timeline.getMeasurementStartMillis();
        startMillis < timeline.getEndMillis();
        startMillis += INTERVAL_MILLIS) {
      Timeline.sleepUntil(startMillis);
      Session session = new Session(firstClientIndex + deaths.size());
      deaths.add(
          CompletableFuture.completedFuture(session)
              .thenComposeAsync(Session::runSession, loop::execute)
              .thenApply(isDead -> isDead ? Optional.of(session.death) : Optional.empty()));
    }
    return new DeathCounts(
        deaths.stream()
            .flatMap(death -> death.join().stream())
            .collect(Collectors.toMap(Death::toString, _ -> 1, Integer::sum, TreeMap::new)));
  }

  /** Confined to the event loop after its constructor. */
  private final class Session {
    private final DyingConnector connector = new DyingConnector(loop, loop);
    private final BookingGenerator generator;
    private final Death death;
    private final boolean isReleaseFatal;

    Session(int clientIndex) {
      RandomGenerator random = parameters.createRandom(clientIndex);
      generator = new BookingGenerator(parameters, keys, clientIndex, random);
      death = new Death(clientIndex / STEPS.size() % 2 == 0, STEPS.get(clientIndex % STEPS.size()));
      isReleaseFatal = random.nextBoolean();
    }

    CompletableFuture<Boolean> runSession() {
      return Database.connectOnLoop(loop, connector, cluster, DatabaseOptions.DEFAULT)
          .thenCompose(this::runUntilDeath)
          .exceptionally(
              error -> {
                if (error.getCause() instanceof DatabaseUnavailableException) {
                  return false;
                }
                throw new IllegalStateException("a dying session failed: " + error, error);
              });
    }

    private CompletableFuture<Boolean> runUntilDeath(Database database) {
      // Closing the session ends its pending request, which would otherwise wait for its timeout.
      connector.setDeathHandler(database::close);
      return runBookings(
              new ReservationClient(
                  List.of(database), parameters, keys, logOptions, /* hasIdempotencyKeys= */ false),
              MAX_BOOKING_COUNT)
          // A separate task, because a death during Decide follows the request's result.
          .handleAsync(
              (_, error) -> {
                database.close();
                loop.schedule(SILENCE_NANOS, connector::closeConnections);
                if (error != null && !connector.isDead()) {
                  throw new IllegalStateException("a request ended with " + error, error);
                }
                return connector.isDead();
              },
              loop::execute);
    }

    private CompletableFuture<RequestResult> runBookings(
        RequestExecutor executor, int remainingCount) {
      if (!isReleaseFatal) {
        connector.planDeath(death);
      }
      Booking booking =
          generator.generateBooking(
              HotSet.computeHotSet(
                  parameters.seed(), parameters.resourceCount(), System.currentTimeMillis()));
      return executor
          .executeRequest(new ReservationRequest(booking, false), AttemptObserver.NONE)
          .thenCompose(
              result -> {
                if (result.status() == RequestResult.Status.SOLD_OUT && remainingCount > 1) {
                  return runBookings(executor, remainingCount - 1);
                }
                if (result.status() == RequestResult.Status.COMMITTED && isReleaseFatal) {
                  connector.planDeath(death);
                  return executor.executeRequest(
                      new ReservationRequest(booking, true), AttemptObserver.NONE);
                }
                return CompletableFuture.completedFuture(result);
              });
    }
  }
}
