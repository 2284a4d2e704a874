package io.intervalkv.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IntrusiveListTest {
  private static final class Element extends IntrusiveList.Node<Element> {}

  @Test
  void matchesDequeUnderRandomOperations() {
    SplittableRandom random = new SplittableRandom(1);
    List<Element> elements = Stream.generate(Element::new).limit(6).toList();
    IntrusiveList<Element> list = new IntrusiveList<>();
    Deque<Element> expected = new ArrayDeque<>();
    for (int step = 0; step < 2000; step++) {
      Element element = elements.get(random.nextInt(elements.size()));
      switch (random.nextInt(6)) {
        case 0 -> assertThat(list.pollFirst()).isSameAs(expected.pollFirst());
        case 1 -> {
          element.removeFromList();
          expected.remove(element);
        }
        case 2 -> {
          for (Element visited : list) {
            if (random.nextInt(3) == 0) {
              visited.removeFromList();
              assertThat(expected.remove(visited)).isTrue();
            }
          }
        }
        default -> {
          if (!expected.contains(element)) {
            list.addLast(element);
            expected.addLast(element);
          }
        }
      }
      assertThat(list).containsExactlyElementsOf(expected);
      assertThat(list.getSize()).isEqualTo(expected.size());
      assertThat(list.isEmpty()).isEqualTo(expected.isEmpty());
    }
  }
}
