package io.intervalkv.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.CounterAdd;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadCountersTest {
  @Test
  void attributesEachKeyAndBoundsTheLabelsOfEachLoop() {
    LoadCounters loop = new LoadCounters();
    Key bin = Key.of("a").withNamespace("bins");
    List<KeyAccess> accesses =
        List.of(
            new KeyAccess(bin, 0, true, null),
            new KeyAccess(Key.of("b"), 0, false, null),
            new KeyAccess(Key.of("c"), new CounterAdd(1, 0, 9)));
    loop.countRequest(
        2,
        "app",
        new Request.Prepare(
            new AttemptId(1, 2, 3), 1, new int[] {2}, 0, 0, 1, 0, accesses, List.of(), 0));
    loop.countConflict(2, "app", bin);
    for (int index = 0; index < 1000; index++) {
      Key key = bin.withNamespace(index == 0 ? "n".repeat(4000) : "n" + index);
      loop.countRequest(1, "p" + index, new Request.Read(0, 0, List.of(key, bin)));
    }
    LoadCounters node = new LoadCounters();
    node.addCounters(loop);
    node.addCounters(loop);

    assertThat(listCounts(node.getLoadsByShardId().get(1))).containsExactly(4000L, 0L, 0L);
    assertThat(listCounts(node.getLoadsByShardId().get(2))).containsExactly(0L, 4L, 2L);
    assertThat(listCounts(node.getLoadsByPrincipal().get("app"))).containsExactly(0L, 4L, 2L);
    assertThat(listCounts(node.getLoadsByNamespace().get("bins"))).containsExactly(2000L, 2L, 2L);
    for (var loads : List.of(node.getLoadsByNamespace(), node.getLoadsByPrincipal())) {
      assertThat(loads)
          .hasSizeLessThanOrEqualTo(LoadCounters.MAX_NAME_COUNT + 1)
          .containsKey(LoadCounters.OTHER_LABEL);
      assertThat(loads.keySet()).allMatch(label -> label.length() <= 120);
      assertThat(loads.values().stream().mapToLong(load -> load.readCount).sum()).isEqualTo(4000);
    }
  }

  private static List<Long> listCounts(LoadCounters.Load load) {
    return List.of(load.readCount, load.writeCount, load.conflictCount);
  }
}
