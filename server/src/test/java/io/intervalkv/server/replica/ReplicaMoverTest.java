package io.intervalkv.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.raft.RaftMessage;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaMoverTest {
  /** The move to member 1024 started in generation 5. */
  @ParameterizedTest
  @CsvSource({
    "1024, 4, false, true",
    "1024, 5, false, false",
    "1024, 5, true, false",
    "512, 4, false, false"
  })
  void withholdsOnlyTheTargetsVoteFromCandidatesThatPrecedeTheMove(
      int receiverId, long candidateGeneration, boolean isCancelled, boolean isExpectedObsolete) {
    ShardInfo shard =
        new ShardInfo(
            1,
            new HashRange(0, 100),
            List.of(256, 512, 768),
            new ReplicaMove(256, 1024, isCancelled),
            isCancelled ? 6 : 5);
    RaftMessage request = new RaftMessage.VoteRequest(9, 77, candidateGeneration, 100, 8, false);
    assertThat(ReplicaMover.isVoteRequestObsolete(shard, receiverId, request))
        .isEqualTo(isExpectedObsolete);
  }
}
