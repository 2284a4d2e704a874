package io.intervalkv.verification.check;

import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The events of a record, indexed. */
final class History {
  private final List<Event> otherEvents = new ArrayList<>();
  private final List<ResolvedAttempt> attempts = new ArrayList<>();
  private final Map<Long, ResolvedAttempt> attemptsById = new HashMap<>();

  History(List<Event> events) {
    for (Event event : events) {
      if (event instanceof Attempt attempt) {
        ResolvedAttempt resolved = new ResolvedAttempt(attempt, attempts.size());
        attempts.add(resolved);
        if (attemptsById.put(attempt.id(), resolved) != null) {
          throw new IllegalArgumentException("the record repeats attempt id " + attempt.id());
        }
      } else {
        otherEvents.add(event);
      }
    }
  }

  List<ResolvedAttempt> getAttempts() {
    return attempts;
  }

  @Nullable ResolvedAttempt findAttempt(long attemptId) {
    return attemptsById.get(attemptId);
  }

  boolean isTemporaryCluster() {
    return getEvents(Event.RunEnd.class).stream().anyMatch(Event.RunEnd::isTemporaryCluster);
  }

  /** Returns the events of {@code type}, which is not {@link Attempt}, in recorded order. */
  <T extends Event> List<T> getEvents(Class<T> type) {
    return otherEvents.stream().filter(type::isInstance).map(type::cast).toList();
  }
}
