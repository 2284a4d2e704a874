package io.intervalkv.storage.state;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.raft.AppliedPosition;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.raft.Membership;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A random log for one shard, and the expected state at each of its indexes. */
final class ShardModel {
  static final Membership MEMBERSHIP = new Membership(List.of(1, 2, 3), List.of(4));
  private static final byte[] KEY_BYTES = {0, 0, 1, 'a', (byte) 0xFF, (byte) 0xFF};
  private static final String[] NAMESPACES = {Key.DEFAULT_NAMESPACE, "a", "a\0", "\u00e9"};
  private static final int KEY_COUNT = 40;

  record Row(int index, long version, byte @Nullable [] value) {}

  record Outcome(int index, OutcomeClass outcomeClass, AttemptId id, long version) {}

  /** A log entry, with the in-memory state after it. */
  record Entry(
      List<Consumer<ShardState>> commands,
      RetentionBounds bounds,
      Map<AttemptId, byte[]> votes,
      byte @Nullable [] header) {}

  final int shardId;
  final HashRange hashRange;
  final List<Key> keys = new ArrayList<>();
  final List<Outcome> outcomes = new ArrayList<>();
  private final RandomGenerator random;
  private final Map<Key, List<Row>> rowsByKey = new HashMap<>();
  private final List<Entry> entries = new ArrayList<>();

  ShardModel(int shardId, HashRange hashRange, RandomGenerator random) {
    this.shardId = shardId;
    this.hashRange = hashRange;
    this.random = random;
    entries.add(new Entry(List.of(), RetentionBounds.INITIAL, Map.of(), null));
    while (keys.size() < KEY_COUNT) {
      String namespace = NAMESPACES[random.nextInt(NAMESPACES.length)];
      Key key = Key.of(createKeyPart(), createKeyPart()).withNamespace(namespace);
      if (hashRange.contains(key.getHashPosition())
          && rowsByKey.putIfAbsent(key, new ArrayList<>()) == null) {
        keys.add(key);
      }
    }
  }

  private byte[] createKeyPart() {
    byte[] part = new byte[random.nextInt(3)];
    for (int index = 0; index < part.length; index++) {
      part[index] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
    }
    return part;
  }

  private byte[] createValue() {
    byte[] value = new byte[random.nextInt(20) == 0 ? random.nextInt(20_000) : random.nextInt(4)];
    random.nextBytes(value);
    return value;
  }

  static AppliedPosition getPosition(int index) {
    return new AppliedPosition(new LogPosition(index, 1 + index / 10), MEMBERSHIP);
  }

  Entry getEntry(int index) {
    while (entries.size() <= index) {
      appendEntry();
    }
    return entries.get(index);
  }

  private void appendEntry() {
    int index = entries.size();
    List<Consumer<ShardState>> commands = new ArrayList<>();
    RetentionBounds bounds = entries.getLast().bounds();
    Map<AttemptId, byte[]> votes = new LinkedHashMap<>(entries.getLast().votes());
    byte[] header = entries.getLast().header();
    long nowMicros = index * 1_000_000L;
    for (int remainingCount = random.nextInt(8); remainingCount > 0; remainingCount--) {
      OutcomeClass outcomeClass = List.of(OutcomeClass.values()).get(random.nextInt(3));
      AttemptId id =
          new AttemptId(nowMicros - random.nextInt(100_000), random.nextLong(), random.nextInt());
      byte[] value = createValue();
      Encodable encodable = writer -> writer.writeRawBytes(value, 0, value.length);
      switch (random.nextInt(12)) {
        case 0 -> {
          votes.put(id, value);
          commands.add(state -> state.putVote(id, encodable));
        }
        case 1 -> {
          AttemptId removedId = votes.keySet().stream().findFirst().orElse(id);
          votes.remove(removedId);
          commands.add(state -> state.removeVote(removedId));
        }
        case 2 -> {
          header = value;
          commands.add(state -> state.putHeader(encodable));
        }
        case 3, 4 -> {
          long[] versions = {ShardState.ABORTED, 1, id.creationMicros(), nowMicros, Long.MAX_VALUE};
          long version = versions[random.nextInt(versions.length)];
          outcomes.add(new Outcome(index, outcomeClass, id, version));
          commands.add(state -> state.putOutcome(outcomeClass, id, version));
        }
        case 5 -> {
          long gcVersion = bounds.gcVersion() + random.nextInt(60);
          bounds = bounds.raiseGcVersion(gcVersion);
          commands.add(state -> state.setGcVersion(gcVersion));
        }
        case 6 -> {
          long micros = nowMicros - random.nextInt(30_000_000);
          bounds = bounds.raiseOutcomeMicros(outcomeClass, micros);
          commands.add(state -> state.dropOutcomesBefore(outcomeClass, micros));
        }
        default -> commands.add(addRow(index, bounds, random.nextInt(3) == 0 ? null : value));
      }
    }
    entries.add(new Entry(commands, bounds, votes, header));
  }

  /** Versions increase per key, but not across keys. */
  private Consumer<ShardState> addRow(
      int index, RetentionBounds bounds, byte @Nullable [] newValue) {
    // Few keys get most writes, so that batches hold several versions of a key.
    Key key = keys.get(random.nextInt(random.nextBoolean() ? 3 : keys.size()));
    Row latestRow = findRow(key, Long.MAX_VALUE, index);
    long latestVersion = latestRow.version();
    byte[] value =
        newValue != null && latestRow.value() != null && random.nextBoolean()
            ? replaceRandomPart(latestRow.value(), newValue)
            : newValue;
    // A leader whose replica has already deleted the tombstone knows no previous version.
    boolean isForgotten =
        latestRow.value() == null && latestVersion <= bounds.gcVersion() && random.nextBoolean();
    long version = Math.max(latestVersion, bounds.gcVersion()) + 1 + random.nextInt(100);
    rowsByKey.get(key).add(new Row(index, version, value));
    long previousVersion = isForgotten ? 0 : latestVersion;
    return version % 2 == 0
        ? state -> state.putRow(key, version, value, previousVersion)
        : state -> putEncodedRow(state, key, version, value, previousVersion);
  }

  private static void putEncodedRow(
      ShardState state, Key key, long version, byte[] value, long previousVersion) {
    BinaryWriter source = new BinaryWriter();
    source.writeNullableBytes(value);
    int keyOffset = source.getSize();
    key.encode(source);
    source.writeLong(-1);
    int valueLength = value == null ? StoredRow.ABSENT : value.length;
    state.putEncodedRow(
        source.toByteArray(),
        keyOffset,
        keyOffset - valueLength,
        valueLength,
        version,
        previousVersion);
  }

  private byte[] replaceRandomPart(byte[] value, byte[] part) {
    int start = random.nextInt(value.length + 1);
    int end = Math.min(value.length, start + random.nextInt(4));
    return ByteBuffer.allocate(value.length - (end - start) + part.length)
        .put(value, 0, start)
        .put(part)
        .put(value, end, value.length - end)
        .array();
  }

  Row findRow(Key key, long maxVersion, int index) {
    return rowsByKey.get(key).reversed().stream()
        .filter(row -> row.index() <= index && row.version() <= maxVersion)
        .findFirst()
        .orElse(new Row(0, 0, null));
  }

  /** Returns whether {@code actual} is a correct result of {@code query} at {@code index}. */
  boolean isCorrectRow(RowQuery query, StoredRow actual, int index) {
    Row expected = findRow(query.key(), query.maxVersion(), index);
    if (actual.equals(StoredRow.NONE)) {
      return expected.value() == null && expected.version() <= getEntry(index).bounds().gcVersion();
    }
    return actual.version() == expected.version()
        && Arrays.equals(actual.value(), expected.value())
        && actual.isAbsent() == (expected.value() == null);
  }
}
