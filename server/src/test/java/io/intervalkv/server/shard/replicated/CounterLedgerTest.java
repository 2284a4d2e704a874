package io.intervalkv.server.shard.replicated;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.CounterAdd;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.server.shard.replicated.ShardCommand.CommittedAdds;
import io.intervalkv.server.shard.replicated.ShardCommand.PendingAdd;
import io.intervalkv.storage.state.ShardState;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CounterLedgerTest {
  private static final long COMMIT_VERSION = 5;

  private final List<Integer> storedAddCounts = new ArrayList<>();
  private final ShardStateMachine stateMachine =
      new ShardStateMachine(
          new ShardInfo(
              1, new HashRange(0, HashRange.SPACE_SIZE), List.of(Endpoints.createEndpoint(1, 0))),
          createRecordingState(),
          new ShardState.MemoryImage(null, List.of()),
          _ -> {});

  @Test
  void storesTheRemainingAddsOncePerLogEntry() {
    AttemptId id = new AttemptId(1, 1, 0);
    List<PendingAdd> adds =
        IntStream.range(0, Limits.MAX_TRANSACTION_KEY_COUNT)
            .mapToObj(index -> new PendingAdd(Key.of("key" + index), new CounterAdd(1, 0, 1)))
            .toList();
    Vote vote = new Vote(COMMIT_VERSION, Vote.UNBOUNDED, COMMIT_VERSION);
    BinaryWriter commit = new BinaryWriter();
    new ShardCommand.Accept(
            id, 1, 1, new int[] {1}, null, vote, List.of(), List.of(), List.of(), adds)
        .encode(commit);
    new ShardCommand.Finish(id, COMMIT_VERSION, false).encode(commit);
    stateMachine.applyCommand(1, commit.toByteArray());

    stateMachine.applyCommand(2, encodeSettles(adds.subList(2, adds.size())));
    assertThat(storedAddCounts.size()).isEqualTo(2);
    assertThat(storedAddCounts).containsExactly(adds.size(), 2);
    assertThat(stateMachine.getUnsettledAdds())
        .containsExactly(new CommittedAdds(id, COMMIT_VERSION, adds.subList(0, 2)));

    stateMachine.applyCommand(3, encodeSettles(adds.subList(0, 2)));
    assertThat(storedAddCounts).containsExactly(adds.size(), 2, 0);
    assertThat(stateMachine.getUnsettledAdds()).isEmpty();
  }

  private static byte[] encodeSettles(List<PendingAdd> adds) {
    BinaryWriter writer = new BinaryWriter();
    adds.forEach(add -> new ShardCommand.Settle(add.key(), 1, 0, COMMIT_VERSION).encode(writer));
    return writer.toByteArray();
  }

  private ShardState createRecordingState() {
    Map<Object, Object> votes = new HashMap<>();
    return (ShardState)
        Proxy.newProxyInstance(
            ShardState.class.getClassLoader(),
            new Class<?>[] {ShardState.class},
            (proxy, method, arguments) -> {
              if (method.isDefault()) {
                return InvocationHandler.invokeDefault(proxy, method, arguments);
              } else if (method.getName().equals("removeVote")) {
                Object vote = votes.remove(List.of(arguments).subList(0, 3));
                if (vote instanceof CommittedAdds) {
                  storedAddCounts.add(0);
                }
                return vote;
              } else if (method.getName().equals("putVote")) {
                if (arguments[3] instanceof CommittedAdds record) {
                  storedAddCounts.add(record.adds().size());
                }
                return votes.put(List.of(arguments).subList(0, 3), arguments[3]);
              }
              return null;
            });
  }
}
