package io.intervalkv.server.shard.concurrency;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.CounterAdd;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.server.shard.concurrency.CounterEscrow.BoundCheckResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CounterEscrowTest {
  private static final long[] ORIGINS = {Long.MIN_VALUE, 0, 0, Long.MAX_VALUE};

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void acceptsExactlyTheAddsThatKeepAllBoundsInEveryOrder() {
    int acceptedCount = 0;
    for (int round = 0; round < 2000; round++) {
      long value = drawNumber();
      CounterEscrow escrow = new CounterEscrow();
      Map<KeyHolder, CounterAdd> adds = new LinkedHashMap<>();
      for (int step = 0; step < 20; step++) {
        CounterAdd add = drawAdd();
        List<CounterAdd> allAdds = new ArrayList<>(adds.values());
        allAdds.add(add);
        boolean isAccepted = escrow.checkAdd(value, add) == BoundCheckResult.ALWAYS;
        assertThat(isAccepted).isEqualTo(isAllowedInEveryOrder(value, allAdds));
        if (isAccepted) {
          acceptedCount++;
          KeyHolder adder =
              TransitionInvariantTest.createVotedAttempt(random.nextInt(1, 5), Vote.UNBOUNDED);
          adds.put(adder, add);
          escrow.addUndecided(adder, add);
        }
        if (adds.size() > random.nextInt(1, 4)) {
          KeyHolder adder = List.copyOf(adds.keySet()).get(random.nextInt(adds.size()));
          adds.remove(adder);
          assertThat(escrow.removeUndecided(adder)).isTrue();
        }
        assertThat(escrow.getMinLower())
            .isEqualTo(
                adds.keySet().stream().mapToLong(KeyHolder::getLower).min().orElse(Long.MAX_VALUE));
      }
    }
    assertThat(acceptedCount).isGreaterThan(5000);
  }

  private long drawNumber() {
    return ORIGINS[random.nextInt(ORIGINS.length)] + random.nextInt(-3, 4);
  }

  private CounterAdd drawAdd() {
    long min = random.nextBoolean() ? Long.MIN_VALUE : drawNumber();
    long max = random.nextBoolean() ? Long.MAX_VALUE : drawNumber();
    return new CounterAdd(drawNumber(), Math.min(min, max), Math.max(min, max));
  }

  private static boolean isAllowedInEveryOrder(long value, List<CounterAdd> adds) {
    for (int index = 0; index < adds.size(); index++) {
      List<CounterAdd> laterAdds = new ArrayList<>(adds);
      CounterAdd add = laterAdds.remove(index);
      if (!add.isAllowedAt(value) || !isAllowedInEveryOrder(value + add.delta(), laterAdds)) {
        return false;
      }
    }
    return true;
  }
}
