package io.intervalkv.server.shard.replicated;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.DecisionFunction;
import io.intervalkv.protocol.DeferredReads;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.server.shard.replicated.ShardCommand.PendingWrite;
import io.intervalkv.storage.file.Checksums;
import io.intervalkv.storage.wal.PayloadLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A layout that differs from the encoding of the commands would only make the log larger. */
class ShardPayloadLayoutTest {
  private static final AttemptId ID = new AttemptId(100, 7, 8);
  private static final Key KEY = Key.of("key");

  private record Value(int keyHash, String content) {}

  /** Also verifies that the fields are inside {@code payload}, and in order. */
  static List<Object> listFields(byte[] payload) {
    List<Object> fields = new ArrayList<>();
    ByteBuffer buffer = ByteBuffer.wrap(payload);
    new ShardPayloadLayout()
        .visitFields(
            payload,
            new PayloadLayout.FieldVisitor() {
              @Override
              public void visitNumber(int offset) {
                assertThat(offset).isGreaterThanOrEqualTo(buffer.position());
                fields.add(buffer.position(offset).getLong());
              }

              @Override
              public void visitValue(int keyHash, int offset, int length) {
                assertThat(offset).isGreaterThanOrEqualTo(buffer.position());
                buffer.position(offset + length);
                fields.add(new Value(keyHash, new String(payload, offset, length, US_ASCII)));
              }
            });
    return fields;
  }

  @Test
  void findsTheVersionsAndValuesBeforeAnUnknownCommand() {
    BinaryWriter writer = new BinaryWriter();
    new ShardCommand.Accept(
            ID,
            1,
            DecisionFunction.DEFERRING_VERSION,
            new int[] {1, 2, 300},
            new DeferredReads(101, 4),
            new Vote(102, 1000, 103),
            List.of(Key.of("read")),
            List.of(),
            List.of(
                new PendingWrite(Key.of("deleted"), 104, null),
                new PendingWrite(KEY, 105, "value".getBytes(US_ASCII))),
            List.of())
        .encode(writer);
    new ShardCommand.Barrier(999).encode(writer);
    new ShardCommand.Fragment(ID, new byte[200]).encode(writer);
    new ShardCommand.Finish(ID, 106, false).encode(writer);
    writer.writeByte(99);
    new ShardCommand.Finish(ID, 107, false).encode(writer);

    byte[] key = KEY.encodeToBytes();
    Value value = new Value(Checksums.computeCrc32c(key, 0, key.length), "value");
    assertThat(listFields(writer.toByteArray()))
        .containsExactly(100L, 101L, 4L, 102L, 103L, 104L, 105L, value, 100L, 100L, 106L);
  }
}
