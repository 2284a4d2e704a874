package io.intervalkv.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.FeedNamespaces;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardExpiryTest {
  private static final byte[] VALUE = TaggedValues.encodeWithTtl(new byte[1], 5_000_000);

  private final ShardHarness shard = new ShardHarness();

  @Test
  void deletesSeveralPagesOfRowsAndThenTheirIndex() {
    List<Key> keys = Stream.generate(shard::createKey).limit(2500).toList();
    keys.forEach(key -> shard.commitWrite(key, VALUE));
    shard.commitWrite(keys.getFirst(), TaggedValues.encodeByteString(new byte[1]));
    shard.changeLeader();
    shard.flushStore();
    assertThat(shard.countFeedRows()).isEqualTo(keys.size());

    // Each commit has taken 1 ms.
    shard.advanceMillis(5000 - keys.size());
    assertThat(keys).allMatch(this::isPresent);
    shard.advanceMillis(keys.size() + 2000);
    assertThat(keys).filteredOn(this::isPresent).containsExactly(keys.getFirst());

    shard.advanceMillis(90_000);
    shard.flushStore();
    assertThat(shard.countFeedRows()).isZero();
  }

  @Test
  void releasesExactlyTheBytesOfAnExpiringVote() {
    shard.commitWrite(shard.createKey(), VALUE);
    shard.advanceMillis(100);

    assertThat(shard.getStateMachine().getUndecidedCount()).isZero();
    assertThat(shard.getStateMachine().getUndecidedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -1, Long.MAX_VALUE})
  void refusesAnInvalidTtl(long ttlMicros) {
    byte[] value = TaggedValues.encodeWithTtl(new byte[1], ttlMicros);

    assertThat(
            shard
                .sendPrepare(
                    shard.createHomeId(), ShardHarness.createWrite(shard.createKey(), value))
                .getErrorCode())
        .isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void refusesAnEnumerationOfTheIndex() {
    Key position = shard.createKey().withNamespace(FeedNamespaces.RECORDS);
    long version = shard.commitWrite(shard.createKey(), VALUE);

    assertThat(
            shard
                .sendRequest(new Request.Enumerate(version, position, true, 10, false))
                .getErrorCode())
        .isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  private boolean isPresent(Key key) {
    return ((Reply.ReadReply) shard.readLatest(key).reply).results().getFirst().value() != null;
  }
}
