package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplyBarrierTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void completesOnceEachPendingPartyHasReplied(int partyCount) {
    SplittableRandom random = new SplittableRandom(partyCount);
    ReplyBarrier barrier = new ReplyBarrier();
    List<ReplyBarrier.Party> parties =
        Stream.generate(ReplyBarrier.Party::new).limit(partyCount).toList();
    Set<ReplyBarrier.Party> pendingParties = new HashSet<>();
    Set<ReplyBarrier.Party> repliedParties = new HashSet<>();
    for (int step = 0; step < 10_000; step++) {
      ReplyBarrier.Party party = parties.get(random.nextInt(partyCount));
      boolean hasReplied = random.nextBoolean();
      boolean hasPendingReply = random.nextInt(4) > 0;
      if (hasReplied) {
        repliedParties.add(party);
      }
      if (hasPendingReply) {
        pendingParties.add(party);
      } else {
        pendingParties.remove(party);
      }
      boolean isComplete = repliedParties.containsAll(pendingParties);
      if (isComplete) {
        repliedParties.clear();
      }

      assertThat(barrier.updateParty(party, hasReplied, hasPendingReply))
          .as("step %d", step)
          .isEqualTo(isComplete);
    }
  }
}
