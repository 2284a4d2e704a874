package io.intervalkv.protocol.cluster;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One Raft group.
 *
 * @param replicas the {@linkplain Endpoints endpoints} of its replicas, the preferred leader first
 * @param move the move in progress, whose source is among {@code replicas} and whose target is not
 * @param generation increases when a move starts, is cancelled or ends
 */
public record ShardInfo(
    int shardId,
    HashRange range,
    List<Integer> replicas,
    @Nullable ReplicaMove move,
    long generation)
    implements Encodable {
  public ShardInfo {
    replicas = List.copyOf(replicas);
    if (move != null && (!replicas.contains(move.source()) || replicas.contains(move.target()))) {
      throw new IllegalArgumentException(move + " does not fit the replicas " + replicas);
    }
  }

  public ShardInfo(int shardId, HashRange range, List<Integer> replicas) {
    this(shardId, range, replicas, null, 0);
  }

  /** Returns every endpoint that may lead: the replicas, and then the target of the move. */
  public List<Integer> listMembers() {
    return move == null
        ? replicas
        : Stream.concat(replicas.stream(), Stream.of(move.target())).toList();
  }

  /** Returns the generation before the move, at which a leader has last reported the replicas. */
  public long getReportedGeneration() {
    return generation - (move == null ? 0 : move.isCancelled() ? 2 : 1);
  }

  /** Returns the replicas that the shard will have if its move ends as planned. */
  public List<Integer> listPlannedReplicas() {
    return move == null || move.isCancelled() ? replicas : replaceSource(move);
  }

  private List<Integer> replaceSource(ReplicaMove endedMove) {
    return replicas.stream()
        .map(endpoint -> endpoint == endedMove.source() ? endedMove.target() : endpoint)
        .toList();
  }

  public ShardInfo withMove(ReplicaMove newMove) {
    return new ShardInfo(shardId, range, replicas, newMove, generation + 1);
  }

  /**
   * Returns this shard after its move.
   *
   * @param isCompleted whether the target has replaced the source
   */
  public ShardInfo endMove(boolean isCompleted) {
    List<Integer> newReplicas =
        isCompleted ? replaceSource(Objects.requireNonNull(move)) : replicas;
    return new ShardInfo(shardId, range, newReplicas, null, generation + 1);
  }

  public ShardInfo withPreferredLeader(int endpoint) {
    List<Integer> newReplicas = new ArrayList<>(replicas);
    Collections.swap(newReplicas, 0, replicas.indexOf(endpoint));
    return new ShardInfo(shardId, range, newReplicas, move, generation);
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(shardId);
    range.encode(writer);
    writer.writeIntList(replicas);
    writer.writeNullable(move);
    writer.writeVarLong(generation);
  }

  static ShardInfo decode(BinaryReader reader) {
    return new ShardInfo(
        reader.readVarInt(),
        HashRange.decode(reader),
        reader.readList(BinaryReader::readVarInt),
        reader.readNullable(ReplicaMove::decode),
        reader.readVarLong());
  }
}
