package io.intervalkv.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.loop.IntentBudget;
import io.intervalkv.server.loop.RowCache;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A leader keeps nothing of a request that no budget counts. */
class LeaderMemoryTest {
  private static final int VALUE_BYTES = 3000;

  private final ShardHarness shard = new ShardHarness();

  @Test
  void releasesWrittenValueWithoutFurtherRequest() {
    WeakReference<byte[]> value = writeValue(shard.createKey());

    shard.advanceMillis(10);

    assertCollected(value);
  }

  @Test
  void releasesWrittenKeyWithoutFurtherRequest() {
    Key key = shard.createKey();
    shard.commitWrite(key, new byte[1]);
    WeakReference<Key> reference = new WeakReference<>(key);
    key = null;

    shard.advanceMillis(10);

    assertCollected(reference);
  }

  @Test
  void keepsNoValueForIntent() {
    // The rows are larger than the cache's slabs, so only the intent could keep their values.
    shard.rowCache = new RowCache(4096);
    Key key = shard.createKey();
    writeValue(key);
    shard.changeLeader();
    IntentClaim claim = shard.createClaim(true, 100);
    assertThat(shard.readForUpdate(claim, key).getResult().value()).hasSize(VALUE_BYTES);
    int storeReadCount = shard.eventCounts.getOrDefault("reads_from_store", 0);

    assertThat(shard.readForUpdate(claim, key).getResult().value()).hasSize(VALUE_BYTES);

    assertThat(shard.eventCounts).containsEntry("reads_from_store", storeReadCount + 1);
  }

  @Test
  void servesReadsWithoutIntentsWhileTheBudgetIsExhausted() {
    shard.intentBudget = new IntentBudget(1);
    shard.changeLeader();
    Key first = shard.createKey();
    Key second = shard.createKey();
    IntentClaim claim = shard.createClaim(true, 100);

    assertThat(shard.readForUpdate(claim, first, second).reply).isInstanceOf(Reply.ReadReply.class);

    assertThat(shard.readForUpdate(shard.createClaim(false, 100), second).reply).isNotNull();
    assertThat(shard.readForUpdate(shard.createClaim(false, 100), first).reply).isNull();
    shard.advanceMillis(3000);
    assertThat(shard.intentBudget.isExhausted()).isFalse();
  }

  @Test
  void returnsIntentBudgetAtTheEndOfTheTerm() {
    shard.intentBudget = new IntentBudget(1);
    shard.changeLeader();
    shard.readForUpdate(shard.createClaim(true, 100), shard.createKey());
    assertThat(shard.intentBudget.isExhausted()).isTrue();

    shard.changeLeader();

    assertThat(shard.intentBudget.isExhausted()).isFalse();
  }

  @Test
  void reservesMemoryForLargeReplyOfCachedRows() {
    List<Key> keys = Stream.generate(shard::createKey).limit(100).toList();
    for (int index = 0; index < keys.size(); index++) {
      shard.commitWrite(keys.get(index), createValue(index));
    }

    ShardHarness.Call call = shard.sendRequest(new Request.Read(0, Request.Read.LATEST, keys));

    assertThat(call.reservedValueBytes).isGreaterThan(keys.size() * VALUE_BYTES - (32 << 10));
    var results = ((Reply.ReadReply) call.reply).results();
    assertThat(results).hasSameSizeAs(keys);
    for (int index = 0; index < keys.size(); index++) {
      assertThat(results.get(index).value()).isEqualTo(createValue(index));
    }
  }

  private WeakReference<byte[]> writeValue(Key key) {
    byte[] value = createValue(0);
    shard.commitWrite(key, value);
    return new WeakReference<>(value);
  }

  private static byte[] createValue(int content) {
    byte[] value = new byte[VALUE_BYTES];
    Arrays.fill(value, 1, value.length, (byte) content);
    return value;
  }

  private static void assertCollected(WeakReference<?> reference) {
    System.gc();
    assertThat(reference.refersTo(null)).as("the object is unreachable").isTrue();
  }
}
