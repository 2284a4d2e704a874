package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.codec.Encodable;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VoteMapTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 12})
  void behavesLikeHashMap(int valueCountPerField) {
    SplittableRandom random = new SplittableRandom(valueCountPerField);
    VoteMap map = new VoteMap();
    Map<AttemptId, Encodable> expected = new HashMap<>();
    for (int step = 0; step < 20_000; step++) {
      AttemptId id =
          new AttemptId(
              random.nextInt(valueCountPerField),
              random.nextInt(valueCountPerField),
              -random.nextInt(valueCountPerField));
      if (random.nextBoolean()) {
        Encodable vote = new ParticipantState.Committed(step);
        assertThat(map.putVote(id.creationMicros(), id.nonce(), id.homePosition(), vote))
            .isEqualTo(expected.put(id, vote));
      } else {
        assertThat(map.removeVote(id.creationMicros(), id.nonce(), id.homePosition()))
            .isEqualTo(expected.remove(id));
      }
    }
    assertThat(map.copyEntries()).isEqualTo(expected);
  }

  @Test
  void shrinksAfterBurst() {
    VoteMap map = new VoteMap();
    Encodable vote = new ParticipantState.Committed(1);
    for (int nonce = 0; nonce < 10_000; nonce++) {
      map.putVote(1, nonce, 0, vote);
    }
    for (int nonce = 1; nonce < 10_000; nonce++) {
      assertThat(map.removeVote(1, nonce, 0)).isEqualTo(vote);
      map.shrinkIfSparse();
    }
    assertThat(map.getSlotCount()).isLessThan(512);
    assertThat(map.copyEntries()).isEqualTo(Map.of(new AttemptId(1, 0, 0), vote));
  }
}
