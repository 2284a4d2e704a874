package io.intervalkv.transport.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.message.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentOneWayRequestsTest {
  /** The owner id of each request is its send time. */
  @ParameterizedTest
  @ValueSource(ints = {1, 10, 300})
  void visitsTheLast64RequestsThatWereNotRemoved(int retentionNanos) {
    SplittableRandom random = new SplittableRandom(1);
    RecentOneWayRequests requests = new RecentOneWayRequests();
    ArrayDeque<Request.UpdateIntents> model = new ArrayDeque<>();
    for (long nowNanos = 1; nowNanos < 5000; nowNanos++) {
      if (random.nextInt(4) == 0) {
        long startNanos = nowNanos - retentionNanos;
        requests.removeRequestsBefore(startNanos);
        model.removeIf(request -> request.ownerId() < startNanos);
      } else {
        model.add(new Request.UpdateIntents(nowNanos, true));
        requests.addRequest(model.getLast(), nowNanos);
      }
      if (model.size() > 64) {
        model.removeFirst();
      }

      List<Request> visitedRequests = new ArrayList<>();
      requests.visitRequests(visitedRequests::add);
      assertThat(visitedRequests).isEqualTo(List.copyOf(model));
    }
  }
}
