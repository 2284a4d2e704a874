package io.intervalkv.verification.check;

import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Attempt.Status;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The order that sessions and their tokens impose. A session runs attempts concurrently, so an
 * attempt follows exactly those that ended before it began.
 */
final class SessionOrder {
  /** The attempts of one session by end time, with the highest version observed up to each. */
  private record Timeline(List<ResolvedAttempt> attempts, long[] endNanos, long[] maxVersions) {}

  private final Map<Integer, Timeline> timelines = new HashMap<>();
  private final int attemptCount;

  /** Requires {@link ResolvedAttempt#maxReadVersion}. */
  SessionOrder(History history) {
    attemptCount = history.getAttempts().size();
    history.getAttempts().stream()
        // A session has not observed a commit whose outcome it was not told.
        .filter(resolved -> resolved.attempt.status() != Status.UNKNOWN)
        // Other sessions read a pinned snapshot on behalf of the one that pinned it.
        .filter(resolved -> !resolved.isPinned())
        .sorted(Comparator.comparingLong(resolved -> resolved.attempt.endNanos()))
        .collect(Collectors.groupingBy(resolved -> resolved.attempt.session()))
        .forEach((session, attempts) -> timelines.put(session, createTimeline(attempts)));
  }

  private static Timeline createTimeline(List<ResolvedAttempt> attempts) {
    long[] endNanos = attempts.stream().mapToLong(each -> each.attempt.endNanos()).toArray();
    long[] maxVersions =
        attempts.stream().mapToLong(each -> Math.max(each.version, each.maxReadVersion)).toArray();
    Arrays.parallelPrefix(maxVersions, Math::max);
    return new Timeline(attempts, endNanos, maxVersions);
  }

  /** Returns the highest version that the session and the token of {@code attempt} had observed. */
  long getObservedVersion(Attempt attempt) {
    long version = 0;
    for (Attempt.Token source : listSources(attempt)) {
      Timeline timeline = timelines.get(source.session());
      if (timeline != null) {
        int index = SortedArrays.findLastAtMost(timeline.endNanos(), source.timeNanos() - 1);
        version = Math.max(version, index < 0 ? 0 : timeline.maxVersions()[index]);
      }
    }
    return version;
  }

  /**
   * Adds the order to {@code graph}. The vertex {@code attemptCount + i} stands for the end of
   * attempt {@code i}; chaining those vertices keeps the edge count linear.
   */
  void addEdges(History history, DependencyGraph graph) {
    for (Timeline timeline : timelines.values()) {
      for (int index = 0; index < timeline.attempts().size(); index++) {
        graph.addEdge(timeline.attempts().get(index).index, getEndVertex(timeline, index));
        if (index > 0) {
          graph.addEdge(getEndVertex(timeline, index - 1), getEndVertex(timeline, index));
        }
      }
    }
    for (ResolvedAttempt resolved : history.getAttempts()) {
      for (Attempt.Token source : listSources(resolved.attempt)) {
        Timeline timeline = timelines.get(source.session());
        if (timeline != null) {
          int index = SortedArrays.findLastAtMost(timeline.endNanos(), source.timeNanos() - 1);
          if (index >= 0) {
            graph.addEdge(getEndVertex(timeline, index), resolved.index);
          }
        }
      }
    }
  }

  private int getEndVertex(Timeline timeline, int index) {
    return attemptCount + timeline.attempts().get(index).index;
  }

  private static List<Attempt.Token> listSources(Attempt attempt) {
    Attempt.Token ownSession = new Attempt.Token(attempt.session(), attempt.beginNanos());
    Attempt.Token token = attempt.token();
    return token == null ? List.of(ownSession) : List.of(ownSession, token);
  }
}
