package io.intervalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkerPoolTest {
  @Test
  void runsPeriodicTaskWhileWorkersEndMoreOftenThanItsInterval() throws Exception {
    CountDownLatch firstRun = new CountDownLatch(1);
    AtomicInteger earlyEndCount = new AtomicInteger();
    List<WorkerPool.StepSequence> sequences =
        IntStream.rangeClosed(1, 30)
            .<WorkerPool.StepSequence>mapToObj(
                index ->
                    () -> {
                      if (!firstRun.await(index * 500L, TimeUnit.MILLISECONDS)) {
                        earlyEndCount.incrementAndGet();
                      }
                      return false;
                    })
            .toList();

    WorkerPool.runSequences(sequences, sequences.size(), firstRun::countDown);

    assertThat(earlyEndCount).hasValueLessThan(sequences.size());
  }
}
