package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ChunkQueueTest {
  private record Chunk(ChunkFormat.Type type, ByteBuffer body) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final ChunkQueue queue = new ChunkQueue();
  private final ArrayDeque<Chunk> expectedChunks = new ArrayDeque<>();
  private int deliveredCount;

  @Test
  void deliversEarlierChunksInOrderWhileLaterOnesAreAdded() {
    for (int step = 0; step < 300; step++) {
      for (int count = random.nextInt(1 << random.nextInt(12)); count > 0; count--) {
        addRandomChunk();
      }
      int expectedCount = deliveredCount + expectedChunks.size();

      queue.deliverChunks();

      assertThat(deliveredCount).isEqualTo(expectedCount);
      assertThat(queue.getSizeBytes() == 0).isEqualTo(expectedChunks.isEmpty());
    }
  }

  private void addRandomChunk() {
    byte[] bytes = new byte[1 + random.nextInt(1 << random.nextInt(16))];
    random.nextBytes(bytes);
    int length = bytes.length - 1;
    ChunkFormat.Type[] types = ChunkFormat.Type.values();
    Chunk chunk = new Chunk(types[random.nextInt(types.length)], ByteBuffer.wrap(bytes, 1, length));
    ChunkQueue.Receiver receiver =
        (type, body, offset, bodyLength) -> {
          assertThat(expectedChunks.remove())
              .isSameAs(chunk)
              .isEqualTo(new Chunk(type, ByteBuffer.wrap(body, offset, bodyLength)));
          deliveredCount++;
          if (random.nextInt(10) == 0) {
            addRandomChunk();
          }
        };
    boolean wasEmpty = queue.getSizeBytes() == 0;
    assertThat(queue.addChunk(receiver, chunk.type(), bytes, 1, length)).isEqualTo(wasEmpty);
    expectedChunks.add(chunk);
  }
}
