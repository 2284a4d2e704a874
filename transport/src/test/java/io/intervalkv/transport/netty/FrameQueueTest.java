package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.transport.testing.ManualEventLoop;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FrameQueueTest {
  private static final int FORMAT_VERSION = FormatRange.SUPPORTED.maxVersion();
  private static final int MAX_ARRAY_BYTES = 1 << 20;

  private final BufferPool pool = new BufferPool(new ManualEventLoop());
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void holdsLargeFramesInSmallArrays() {
    BinaryWriter expected = new BinaryWriter();
    BinaryWriter firstBuffer = new BinaryWriter();
    firstBuffer.writeLong(-1);
    Encodable firstFrame = createFrame(Limits.MAX_VALUE_BYTES);
    FrameQueue.encodeFrame(firstFrame, FORMAT_VERSION, firstBuffer);
    FrameQueue.encodeFrame(firstFrame, FORMAT_VERSION, expected);
    FrameQueue queue = new FrameQueue(pool, firstBuffer, Long.BYTES);
    BinaryWriter actual = new BinaryWriter();

    for (int valueBytes : new int[] {10, 3 << 20, Limits.MAX_VALUE_BYTES}) {
      moveBytes(queue, actual);
      Encodable frame = createFrame(valueBytes);
      queue.addFrame(frame, FORMAT_VERSION);
      FrameQueue.encodeFrame(frame, FORMAT_VERSION, expected);
    }
    while (queue.getSizeBytes() > 0) {
      moveBytes(queue, actual);
    }

    assertThat(Arrays.mismatch(actual.toByteArray(), expected.toByteArray())).isEqualTo(-1);
  }

  @Test
  void doesNotDoubleTheBufferForTheBytesAfterALargeValue() {
    BinaryWriter writer = new BinaryWriter();
    FrameQueue.encodeFrame(createFrame(Limits.MAX_VALUE_BYTES), FORMAT_VERSION, writer);
    assertThat(writer.getBuffer().length).isLessThan(Limits.MAX_VALUE_BYTES / 4 * 5);
  }

  private Encodable createFrame(int valueBytes) {
    byte[] value = new byte[valueBytes];
    random.nextBytes(value);
    return writer -> {
      writer.writeBytes(value);
      writer.writeLong(valueBytes);
    };
  }

  private static void moveBytes(FrameQueue queue, BinaryWriter target) {
    assertThat(queue.getHeadArray().length).isLessThanOrEqualTo(MAX_ARRAY_BYTES);
    int length = Math.min(100_000, queue.getHeadBytes());
    target.writeRawBytes(queue.getHeadArray(), queue.getHeadOffset(), length);
    queue.removeBytes(length);
  }
}
