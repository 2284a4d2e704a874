package io.intervalkv.bench.workload;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Turns each arrival into a release if one is due, and otherwise into a booking. The offered rate
 * therefore counts both, and does not drop when bookings sell out or stall.
 */
public final class RequestMix {
  private record PendingRelease(long dueNanos, Booking booking) {}

  private final BookingGenerator generator;

  /** Holds at most the bookings of the last second and those that were in flight. */
  private final PriorityQueue<PendingRelease> pendingReleases =
      new PriorityQueue<>(Comparator.comparingLong(PendingRelease::dueNanos));

  /** Has no lock, for which the generator would wait behind unscheduled virtual threads. */
  private final Queue<PendingRelease> newReleases = new ConcurrentLinkedQueue<>();

  public RequestMix(BookingGenerator generator) {
    this.generator = generator;
  }

  /** Must be called by one thread. */
  public ReservationRequest generateRequest(long arrivalNanos, HotSet hotSet) {
    Booking dueBooking = pollDueRelease(arrivalNanos);
    return dueBooking != null
        ? new ReservationRequest(dueBooking, true)
        : new ReservationRequest(generator.generateBooking(hotSet), false);
  }

  /** Schedules the release, if any, of an acknowledged booking. May be called by any thread. */
  public void scheduleRelease(Booking booking, long bookingArrivalNanos) {
    if (booking.releaseDelayNanos() != Booking.NEVER_RELEASED) {
      newReleases.add(
          new PendingRelease(bookingArrivalNanos + booking.releaseDelayNanos(), booking));
    }
  }

  private @Nullable Booking pollDueRelease(long nowNanos) {
    for (PendingRelease release; (release = newReleases.poll()) != null; ) {
      pendingReleases.add(release);
    }
    PendingRelease first = pendingReleases.peek();
    return first != null && first.dueNanos() <= nowNanos
        ? pendingReleases.remove().booking()
        : null;
  }
}
