package io.intervalkv.server.shard;

import static io.intervalkv.server.shard.ShardHarness.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.shard.ShardHarness.Call;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ValueStagingTest {
  private static final int FRAGMENT_BYTES = ShardSettings.DEFAULT.valueFragmentBytes();

  private final ShardHarness shard = new ShardHarness();
  private final AttemptId id = shard.createHomeId();

  /** The first value, with its tag, ends exactly at a fragment's end. */
  private final KeyAccess[] writes = {
    createRandomWrite(FRAGMENT_BYTES - 1),
    createWrite(shard.createKey(), null),
    createRandomWrite(0),
    createRandomWrite(2 * FRAGMENT_BYTES + 7),
    createRandomWrite(100)
  };

  @Test
  void restoresEveryValueFromFragmentsForTheNextLeader() {
    long version = shard.sendPrepare(id, writes).getVote().lower();
    assertThat(shard.eventCounts).containsEntry("value_fragments", 4);

    shard.changeLeader();
    shard.sendDecision(id, new Committed(version));

    assertValuesWritten();
  }

  @Test
  void logsLongKeysInFragments() {
    Key partition = shard.createKey();
    KeyAccess[] accesses = new KeyAccess[1000];
    Arrays.setAll(
        accesses,
        index ->
            createWrite(
                partition.withSort(ByteBuffer.allocate(4000).putInt(index).array()), new byte[1]));

    long version = shard.sendPrepare(id, accesses).getVote().lower();
    shard.changeLeader();
    shard.sendDecision(id, new Committed(version));

    assertThat(shard.getMaxEntryBytes()).isLessThan(4 * FRAGMENT_BYTES);
    assertValuesWritten(accesses);
  }

  @Test
  void votesForOtherAttemptsBetweenFragments() {
    shard.isCommitting = false;
    Call largeCall = shard.sendPrepare(id, writes);
    Call smallCall = shard.sendPrepare(shard.createHomeId(), createRandomWrite(1));

    shard.commitNextEntries(2);

    assertThat(smallCall.getVote()).isNotNull();
    assertThat(largeCall.reply).isNull();
  }

  @Test
  void discardsTheFragmentsOfAnEarlierTermBeforeARepeatedPrepare() {
    shard.isCommitting = false;
    shard.sendPrepare(id, writes);
    shard.commitNextEntries(2);

    shard.changeLeader();
    shard.sendDecision(id, new Committed(shard.sendPrepare(id, writes).getVote().lower()));

    assertThat(shard.eventCounts).containsEntry("discarded_stagings", 1);
    assertValuesWritten();
  }

  @Test
  void stopsAtARejectionAndRetainsNoFragment() {
    shard.isCommitting = false;
    Call call = shard.sendPrepare(id, writes);
    shard.commitNextEntries(1);

    shard.sendRequest(new Request.Resolve(id));
    shard.resumeCommitting();
    shard.changeLeader();

    assertThat(call.getAbortReason()).isEqualTo(AbortReason.ABORTED_BY_RECOVERY);
    assertThat(shard.eventCounts)
        .containsEntry("value_fragments", 2)
        .doesNotContainKey("discarded_stagings");
    assertThat(shard.readLatest(writes[0].key()).getResult().value()).isNull();
  }

  private void assertValuesWritten() {
    assertValuesWritten(writes);
  }

  private void assertValuesWritten(KeyAccess[] accesses) {
    shard.advanceMillis(20);
    shard.changeLeader();
    for (KeyAccess write : accesses) {
      assertThat(shard.readLatest(write.key()).getResult().value()).isEqualTo(write.value());
    }
  }

  private KeyAccess createRandomWrite(int valueBytes) {
    byte[] value = new byte[valueBytes];
    new SplittableRandom(valueBytes).nextBytes(value);
    return createWrite(shard.createKey(), TaggedValues.encodeByteString(value));
  }
}
