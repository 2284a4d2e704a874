package io.intervalkv.server.shard;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.CounterAdd;
import io.intervalkv.protocol.DecisionFunction;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.ScanAccess;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Builds requests from a fuzzer's input. Most fields come from a few keys, ids, recent versions and
 * extreme numbers, because requests from random bytes rarely interact.
 */
final class RequestFuzzer {
  private static final List<IntentClaim.ReadMode> READ_MODES =
      List.of(IntentClaim.ReadMode.values());

  private static final long[] NUMBERS = {
    0, 1, -1, 2, -2, 10, 50_000, 1 << 30, Long.MAX_VALUE, Long.MAX_VALUE - 1, Long.MIN_VALUE
  };
  private static final long[] TIME_OFFSETS_MICROS = {
    0, -1, 1, -1000, 1000, 9_999_999, 10_000_001, -39_000_000, -41_000_000, -61_000_000
  };

  private final ByteBuffer input;
  private final ShardHarness shard;
  private final List<Key> keys = new ArrayList<>();
  private final List<AttemptId> ids = new ArrayList<>();
  private final List<Long> versions = new ArrayList<>(List.of(0L));

  RequestFuzzer(byte[] input, ShardHarness shard) {
    this.input = ByteBuffer.wrap(input);
    this.shard = shard;
    Key partition = shard.createKey();
    keys.add(partition);
    keys.add(partition.withSort(new byte[] {0}));
    keys.add(shard.createKey());
    keys.add(partition.withNamespace(Key.IDEMPOTENCY_NAMESPACE));
    keys.add(partition.withSort(new byte[Limits.MAX_KEY_BYTES - partition.getSizeBytes()]));
  }

  boolean hasInput() {
    return input.hasRemaining();
  }

  /** Consumes one byte. Returns 0 at the end of the input. */
  int chooseIndex(int bound) {
    return input.hasRemaining() ? Byte.toUnsignedInt(input.get()) % bound : 0;
  }

  /** Sends the next request, unless the decoder refuses it. */
  void sendRequest() {
    byte[] encoding = chooseIndex(8) == 7 ? chooseBytes(256) : createRequest().encodeToBytes();
    Request request;
    try {
      request = Request.decode(new BinaryReader(encoding));
    } catch (MalformedDataException _) {
      return;
    }
    if (shard.sendRequest(request).reply instanceof Reply.StateReply(Vote vote)) {
      versions.add(vote.lower());
    }
  }

  private Request createRequest() {
    return switch (chooseIndex(14)) {
      case 0, 1, 2, 3 -> createPrepare();
      case 4, 5 -> new Request.Decide(chooseId(), new Committed(chooseVersion()), chooseBoolean());
      case 6 -> new Request.Decide(chooseId(), Aborted.UNSPECIFIED, chooseBoolean());
      case 7, 8 ->
          new Request.Read(
              chooseVersion(),
              chooseVersion(),
              createList(this::chooseKey),
              createClaim(),
              chooseIndex(4));
      case 9 ->
          new Request.Scan(
              chooseVersion(),
              chooseVersion(),
              createRange(),
              1 + chooseIndex(3),
              chooseBoolean(),
              createClaim());
      case 10 ->
          new Request.Enumerate(
              chooseVersion(), chooseKey(), chooseBoolean(), chooseIndex(3), chooseBoolean());
      case 11 ->
          shard.addNonce(
              new Request.Pin(chooseIndex(2), chooseVersion(), chooseVersion(), chooseNumber()));
      case 12 -> new Request.UpdateIntents(chooseIndex(4), chooseBoolean());
      default ->
          chooseBoolean() ? new Request.Resolve(chooseId()) : new Request.GetOutcome(chooseId());
    };
  }

  private Request createPrepare() {
    return new Request.Prepare(
        chooseBoolean() ? chooseId() : createId(),
        DecisionFunction.VERSION,
        chooseBoolean() ? new int[] {1} : new int[] {1, ShardHarness.OTHER_SHARD_ID},
        chooseVersion(),
        chooseVersion(),
        (int) Math.min(Integer.MAX_VALUE, chooseNumber()),
        chooseIndex(2) * Limits.MAX_TRANSACTION_BYTES,
        createList(this::createAccess),
        chooseBoolean()
            ? createList(() -> new ScanAccess(createRange(), chooseVersion(), chooseVersion()))
            : List.of(),
        chooseIndex(4));
  }

  private KeyAccess createAccess() {
    Key key = chooseKey();
    return switch (chooseIndex(5)) {
      case 0 -> ShardHarness.createWrite(key, createValue());
      case 1 -> new KeyAccess(key, new CounterAdd(chooseNumber(), Long.MIN_VALUE, Long.MAX_VALUE));
      case 2 -> new KeyAccess(key, new CounterAdd(chooseNumber(), chooseNumber(), chooseNumber()));
      case 3 -> ShardHarness.createRead(key, chooseVersion());
      default -> new KeyAccess(key, chooseVersion(), true, createValue());
    };
  }

  private byte[] createValue() {
    return switch (chooseIndex(4)) {
      case 0 -> TaggedValues.encodeCounter(chooseNumber());
      case 1 -> null;
      case 2 -> TaggedValues.encodeByteString(new byte[chooseIndex(2) * 20_000]);
      default -> chooseBytes(12);
    };
  }

  private IntentClaim createClaim() {
    return chooseBoolean()
        ? new IntentClaim(
            chooseIndex(4),
            chooseVersion(),
            chooseBoolean(),
            READ_MODES.get(chooseIndex(READ_MODES.size())),
            chooseBoolean(),
            (int) Math.min(Integer.MAX_VALUE, chooseNumber()),
            (int) Math.min(Integer.MAX_VALUE, chooseNumber()))
        : null;
  }

  private ScanRange createRange() {
    return new ScanRange(
        chooseKey().withSort(new byte[0]), chooseBytes(3), chooseBoolean() ? chooseBytes(3) : null);
  }

  private AttemptId createId() {
    long creationMicros = chooseBoolean() ? chooseVersion() : shard.getClusterMicros();
    ids.add(new AttemptId(creationMicros, ids.size(), -chooseIndex(2)));
    return ids.getLast();
  }

  private AttemptId chooseId() {
    int age = chooseIndex(4);
    return age < ids.size() ? ids.reversed().get(age) : createId();
  }

  private long chooseVersion() {
    return switch (chooseIndex(6)) {
      case 0 -> 0;
      case 1, 2 -> versions.reversed().get(chooseIndex(versions.size()));
      case 3, 4 -> {
        versions.add(
            shard.getClusterMicros()
                + TIME_OFFSETS_MICROS[chooseIndex(TIME_OFFSETS_MICROS.length)]);
        yield versions.getLast();
      }
      default -> chooseNumber();
    };
  }

  private long chooseNumber() {
    return NUMBERS[chooseIndex(NUMBERS.length)];
  }

  private Key chooseKey() {
    return keys.get(chooseIndex(keys.size()));
  }

  private boolean chooseBoolean() {
    return chooseIndex(2) == 1;
  }

  private byte[] chooseBytes(int lengthBound) {
    int length = chooseIndex(lengthBound);
    byte[] bytes = new byte[Math.min(length, input.remaining())];
    input.get(bytes);
    return bytes;
  }

  private <T> List<T> createList(Supplier<T> elementFactory) {
    List<T> elements = new ArrayList<>();
    for (int count = (1 + chooseIndex(4)) % 4; count > 0; count--) {
      elements.add(elementFactory.get());
    }
    return elements;
  }
}
