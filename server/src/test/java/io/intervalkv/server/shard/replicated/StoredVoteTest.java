package io.intervalkv.server.shard.replicated;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.CounterAdd;
import io.intervalkv.protocol.DecisionFunction;
import io.intervalkv.protocol.DeferredReads;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.server.shard.replicated.ShardCommand.Accept;
import io.intervalkv.server.shard.replicated.ShardCommand.PendingAdd;
import io.intervalkv.server.shard.replicated.ShardCommand.PendingWrite;
import io.intervalkv.storage.state.ShardState;
import io.intervalkv.storage.state.StoredRow;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A slice has its own parser, which must agree with that of {@link Accept}. */
class StoredVoteTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void treatsSliceLikeDecodedVote() {
    for (int iteration = 0; iteration < 500; iteration++) {
      Accept accept = generateAccept();
      BinaryWriter writer = new BinaryWriter();
      writer.writeBytes(generateBytes());
      int startOffset = writer.getSize();
      accept.encode(writer);
      writer.writeByte(0);
      byte[] entry = writer.toByteArray();
      BinaryReader reader = new BinaryReader(entry);
      reader.skipBytes(startOffset);

      StoredVote.Slice slice = StoredVote.Slice.readCommand(entry, reader);

      assertThat(reader.getRemainingBytes()).isOne();
      assertThat(slice.isPartOfEntry()).isTrue();
      assertThat(slice.copyBytes().isPartOfEntry()).isFalse();
      for (StoredVote vote : List.of(slice, slice.copyBytes(), new StoredVote.Decoded(accept))) {
        verifyVote(vote, accept);
      }
    }
  }

  private static void verifyVote(StoredVote vote, Accept expected) {
    assertThat(vote.getId()).isEqualTo(expected.id());
    assertThat(vote.lower()).isEqualTo(expected.vote().lower());
    assertThat(vote.upper()).isEqualTo(expected.vote().upper());
    assertThat(encodeAll(List.of(vote, vote.toAccept())))
        .isEqualTo(encodeAll(List.of(expected, expected)));
    List<PendingWrite> writes = new ArrayList<>();
    assertThat(
            vote.installWrites(
                createRecordingStore(writes), 1, null, new BinaryReader(new byte[0])))
        .isEqualTo(expected.adds());
    assertThat(encodeAll(writes)).isEqualTo(encodeAll(expected.writes()));
  }

  private static ShardState createRecordingStore(List<PendingWrite> writes) {
    return (ShardState)
        Proxy.newProxyInstance(
            ShardState.class.getClassLoader(),
            new Class<?>[] {ShardState.class},
            (_, method, arguments) -> {
              writes.add(
                  method.getName().equals("putRow")
                      ? new PendingWrite(
                          (Key) arguments[0], (long) arguments[3], (byte[]) arguments[2])
                      : decodeWrite(
                          (byte[]) arguments[0],
                          (int) arguments[1],
                          (int) arguments[2],
                          (int) arguments[3],
                          (long) arguments[5]));
              return null;
            });
  }

  private static PendingWrite decodeWrite(
      byte[] source, int keyOffset, int valueOffset, int valueLength, long previousVersion) {
    return new PendingWrite(
        Key.decode(new BinaryReader(source, keyOffset, source.length - keyOffset)),
        previousVersion,
        valueLength == StoredRow.ABSENT
            ? null
            : Arrays.copyOfRange(source, valueOffset, valueOffset + valueLength));
  }

  private static byte[] encodeAll(List<? extends Encodable> elements) {
    BinaryWriter writer = new BinaryWriter();
    writer.writeList(elements);
    return writer.toByteArray();
  }

  private Accept generateAccept() {
    long lower = random.nextLong(1, 1L << 50);
    boolean hasDeferredReads = random.nextBoolean();
    return new Accept(
        new AttemptId(lower, random.nextLong(), random.nextInt()),
        random.nextLong(1000),
        hasDeferredReads ? DecisionFunction.DEFERRING_VERSION : DecisionFunction.VERSION,
        random.ints(random.nextInt(1, 200), 1, 1000).toArray(),
        hasDeferredReads ? new DeferredReads(lower, random.nextLong()) : null,
        new Vote(lower, random.nextBoolean() ? Vote.UNBOUNDED : lower + random.nextInt(2), lower),
        generateList(this::generateKey),
        generateList(() -> new ScanRange(Key.of(generateBytes()), generateBytes(), null)),
        generateList(
            () ->
                new PendingWrite(
                    generateKey(),
                    random.nextLong(lower),
                    random.nextBoolean() ? generateBytes() : null)),
        generateList(() -> new PendingAdd(generateKey(), new CounterAdd(random.nextLong(), 0, 9))));
  }

  private <T> List<T> generateList(Supplier<T> generator) {
    return Stream.generate(generator).limit(random.nextInt(3)).toList();
  }

  private Key generateKey() {
    return Key.of("namespace" + random.nextInt(3), generateBytes(), generateBytes());
  }

  private byte[] generateBytes() {
    byte[] bytes = new byte[random.nextInt(1 << random.nextInt(10))];
    random.nextBytes(bytes);
    return bytes;
  }
}
