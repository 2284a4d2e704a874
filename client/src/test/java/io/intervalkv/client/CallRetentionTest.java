package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.message.Request;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A session references nothing of a call that has ended. */
class CallRetentionTest extends ScriptedSessionFixture {
  @Test
  void releasesTheResultOfAFinishedCall() {
    WeakReference<Object> result =
        new WeakReference<>(
            getResult(
                database.runTransactionAsync(
                    transaction -> CompletableFuture.completedFuture(new Object()))));

    assertCollected(result);
  }

  @Test
  void releasesTheResultOfAFinishedCallWhoseHandleIsStillInUse() {
    CancellationHandle handle = new CancellationHandle();
    WeakReference<Object> result =
        new WeakReference<>(
            getResult(
                database.runTransactionAsync(
                    TransactionOptions.DEFAULT.withCancellationHandle(handle),
                    transaction -> CompletableFuture.completedFuture(new Object()))));

    assertCollected(result);
    assertThat(handle.cancel()).isTrue();
  }

  @Test
  void releasesTheWritesOfACancelledCallWhoseReadHasNoReply() {
    WeakReference<Key> writtenKey = cancelCallDuringRead(Key.of("written"));

    loop.advanceMillis(500);

    assertCollected(writtenKey);
  }

  @Test
  void releasesTheKeysOfAnAbortedAttemptDuringTheRetry() {
    List<WeakReference<Key>> writtenKeys = new ArrayList<>();
    var result =
        database.runTransactionAsync(
            transaction -> {
              Key key = KEY_1.withSort(VALUE);
              writtenKeys.add(new WeakReference<>(key));
              transaction.put(key, VALUE);
              return writtenKeys.size() == 1
                  ? CompletableFuture.completedFuture(true)
                  : new CompletableFuture<Boolean>();
            });
    answerState(
        Request.Prepare.class, 1, new ParticipantState.Aborted(AbortReason.STALE_READ, KEY_1));
    loop.advanceMillis(500);

    assertThat(writtenKeys).hasSize(2);
    assertCollected(writtenKeys.get(0));
    assertThat(result).isNotDone();
  }

  private WeakReference<Key> cancelCallDuringRead(Key writtenKey) {
    var result =
        database.runTransactionAsync(
            transaction -> {
              transaction.put(writtenKey, VALUE);
              return transaction.getAsync(KEY_1);
            });
    loop.advanceMillis(2);
    assertThat(result.cancel(true)).isTrue();
    return new WeakReference<>(writtenKey);
  }

  private static void assertCollected(WeakReference<?> reference) {
    for (int count = 0; count < 10 && !reference.refersTo(null); count++) {
      System.gc();
    }
    assertThat(reference.get()).isNull();
  }
}
