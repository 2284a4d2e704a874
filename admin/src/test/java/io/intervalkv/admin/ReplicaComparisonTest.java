package io.intervalkv.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.Reply.ChecksumReply;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReplicaComparisonTest {
  private static final List<Integer> ENDPOINTS =
      List.of(
          Endpoints.createEndpoint(1, 0),
          Endpoints.createEndpoint(2, 0),
          Endpoints.createEndpoint(3, 0));
  private static final ChecksumReply OLD = new ChecksumReply(7, 70);
  private static final ChecksumReply NEW = new ChecksumReply(8, 80);

  @Test
  void repeatsUntilIndexesAgree() throws InterruptedException {
    assertThat(
            compareRounds(
                Set.of(1, 2, 3),
                List.of(List.of(OLD, NEW, NEW), List.of(NEW, NEW), List.of(NEW, NEW, NEW))))
        .isEqualTo(new ReplicaComparison.Result(1, List.of(), List.of()));
  }

  @Test
  void reportsDifferentChecksumsAtOneIndex() throws InterruptedException {
    ReplicaComparison.Result result =
        compareRounds(Set.of(1, 2, 3), List.of(List.of(OLD, NEW, new ChecksumReply(8, 81))));

    assertThat(result.equalShardCount()).isZero();
    assertThat(result.mismatches())
        .singleElement()
        .asString()
        .contains("shard 1", "node 3 has checksum 0000000000000051 at index 8");
  }

  @Test
  void reportsUnreachableAndLaggingReplicasAsIncomplete() throws InterruptedException {
    ReplicaComparison.Result expected = new ReplicaComparison.Result(0, List.of(), List.of(1));

    assertThat(compareRounds(Set.of(1, 2), List.of(List.of(NEW, NEW)))).isEqualTo(expected);
    assertThat(compareRounds(Set.of(1, 2, 3), Collections.nCopies(3, List.of(OLD, NEW, NEW))))
        .isEqualTo(expected);
  }

  private static ReplicaComparison.Result compareRounds(
      Set<Integer> reachableNodeIds, List<List<ChecksumReply>> rounds) throws InterruptedException {
    Iterator<List<ChecksumReply>> iterator = rounds.iterator();
    return ReplicaComparison.compareShards(
        List.of(new ShardInfo(1, HashRange.EMPTY, ENDPOINTS)),
        reachableNodeIds,
        _ -> {
          Map<Integer, ChecksumReply> replies = new HashMap<>();
          iterator.next().forEach(reply -> replies.put(ENDPOINTS.get(replies.size()), reply));
          return Map.of(1, replies);
        },
        Duration.ZERO);
  }
}
