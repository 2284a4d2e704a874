package io.intervalkv.bench.workload;

/** One arrival: a booking, or the release of an acknowledged booking. */
public record ReservationRequest(Booking booking, boolean isRelease) {}
