package io.intervalkv.server.replica;

import io.intervalkv.raft.RaftReplica;
import io.intervalkv.server.peer.Peer;
import io.intervalkv.server.peer.PeerFrame.RepairCredit;
import io.intervalkv.server.peer.PeerFrame.RepairData;
import io.intervalkv.server.peer.PeerFrame.RepairRequest;
import io.intervalkv.server.peer.PeerFrame.RepairStatus;
import io.intervalkv.storage.state.RepairQuery;
import io.intervalkv.storage.state.ReplicaState;
import io.intervalkv.storage.state.SnapshotChunk;
import io.intervalkv.storage.state.SnapshotReader;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Answers the queries of the members that repair their replicas from this one, one query per member
 * at a time. It never repeats a chunk: after a loss, the receiver sends a new query.
 */
final class RepairSource {
  /** An answer ends early after this many chunks, so that its engine snapshot is released. */
  private static final int MAX_CHUNK_COUNT = 256;

  /** A comparison of this many bytes costs about as much as the transfer of one. */
  private static final int SCANNED_BYTES_PER_SENT_BYTE = 4;

  /** The repair of one member, which outlasts its queries. */
  private static final class Stream {
    final Peer receiver;
    final RepairPacer.Limit limit;
    long nextChunkNanos = Long.MIN_VALUE;
    long lastFrameNanos;
    @Nullable Answer answer;

    Stream(Peer receiver, RepairPacer.Limit limit) {
      this.receiver = receiver;
      this.limit = limit;
    }
  }

  private static final class Answer {
    final RepairRequest request;
    @Nullable SnapshotReader reader;
    boolean isOpened;
    boolean isReading;
    long openNanos;
    int sentCount;
    int writtenCount;

    Answer(RepairRequest request) {
      this.request = request;
    }
  }

  private final ReplicaEnvironment environment;
  private final RepairSettings settings;
  private final RaftReplica raft;
  private final ReplicaState state;
  private final LogRetention logRetention;
  private final Map<Integer, Stream> streamsByMemberId = new TreeMap<>();

  RepairSource(
      ReplicaEnvironment environment,
      RepairSettings settings,
      RaftReplica raft,
      ReplicaState state,
      LogRetention logRetention) {
    this.environment = environment;
    this.settings = settings;
    this.raft = raft;
    this.state = state;
    this.logRetention = logRetention;
  }

  void handleRequest(Peer sender, RepairRequest request) {
    Stream stream =
        streamsByMemberId.computeIfAbsent(
            sender.getEndpoint(),
            _ -> new Stream(sender, environment.getRepairPacer().createStreamLimit()));
    closeAnswer(stream);
    stream.lastFrameNanos = getNanos();
    if (raft.isStateMachineUsable()) {
      stream.answer = new Answer(request);
      continueAnswer(stream);
    } else {
      sendStatus(sender, request.shardId(), request.queryId(), null);
    }
  }

  void handleCredit(Peer sender, RepairCredit credit) {
    Stream stream = streamsByMemberId.get(sender.getEndpoint());
    Answer answer = stream == null ? null : stream.answer;
    if (stream != null && answer != null && answer.request.queryId() == credit.queryId()) {
      stream.lastFrameNanos = getNanos();
      answer.writtenCount = Math.max(answer.writtenCount, credit.writtenChunkCount());
      continueAnswer(stream);
      if (credit.isStatusRequested() && !answer.isOpened) {
        // This replica lags, so another source is faster.
        closeAnswer(stream);
      }
      answer = stream.answer;
    } else {
      answer = null;
    }
    if (credit.isStatusRequested()) {
      sendStatus(sender, credit.shardId(), credit.queryId(), answer);
    }
  }

  private static void sendStatus(
      Peer receiver, int shardId, long queryId, @Nullable Answer answer) {
    receiver.sendFrame(
        new RepairStatus(shardId, queryId, answer != null, answer == null ? 0 : answer.sentCount));
  }

  void tick(long nowNanos) {
    if (isIdle()) {
      return;
    }
    for (Stream stream : List.copyOf(streamsByMemberId.values())) {
      if (nowNanos - stream.lastFrameNanos > settings.silenceTimeout().toNanos()) {
        closeAnswer(stream);
        streamsByMemberId.remove(stream.receiver.getEndpoint());
      } else {
        continueAnswer(stream);
      }
    }
  }

  boolean isIdle() {
    return streamsByMemberId.isEmpty();
  }

  /** Ends all answers, because the state is damaged or deleted. */
  void closeAnswers() {
    streamsByMemberId.values().forEach(this::closeAnswer);
  }

  private void closeAnswer(Stream stream) {
    Answer answer = stream.answer;
    stream.answer = null;
    if (answer != null && answer.reader != null) {
      finishRead(answer);
      answer.reader.close();
    }
  }

  private void finishRead(Answer answer) {
    if (answer.isReading) {
      answer.isReading = false;
      environment.getRepairMemory().finishRead();
    }
  }

  private void continueAnswer(Stream stream) {
    Answer answer = stream.answer;
    if (answer == null) {
      return;
    }
    SnapshotReader reader = answer.reader;
    if (reader == null) {
      openAnswer(stream, answer);
    } else if (!answer.isReading
        && answer.sentCount - answer.writtenCount < settings.windowChunkCount()
        && stream.receiver.canSendBulkData()
        // The receiver stores no entry without its snapshot, so that is not paced.
        && (answer.request.query().isSnapshotQuery() || getNanos() >= stream.nextChunkNanos)
        && environment.getRepairMemory().tryStartRead()) {
      answer.isReading = true;
      reader.readChunk(settings.chunkBytes(), chunk -> sendChunk(stream, answer, reader, chunk));
    }
  }

  private void openAnswer(Stream stream, Answer answer) {
    RepairQuery query = answer.request.query();
    if (answer.isOpened
        || !raft.isStateMachineUsable()
        || raft.getAppliedIndex() < Math.max(1, query.minIndex())) {
      return;
    }
    answer.isOpened = true;
    if (query.isSnapshotQuery()) {
      logRetention.recordSnapshot(stream.receiver.getEndpoint(), getNanos());
      environment.countEvent("snapshots_sent");
    }
    state.openSnapshot(
        query.data(),
        reader -> {
          if (answer.equals(stream.answer)) {
            answer.reader = reader;
            answer.openNanos = getNanos();
            continueAnswer(stream);
          } else {
            reader.close();
          }
        });
  }

  private void sendChunk(Stream stream, Answer answer, SnapshotReader reader, SnapshotChunk chunk) {
    long nowNanos = getNanos();
    RepairRequest request = answer.request;
    boolean isLast =
        chunk.isLast()
            || (!request.query().isSnapshotQuery()
                && (answer.sentCount + 1 >= MAX_CHUNK_COUNT
                    || nowNanos - answer.openNanos > settings.silenceTimeout().toNanos()));
    stream.receiver.sendFrame(
        new RepairData(
            request.shardId(),
            request.queryId(),
            answer.sentCount++,
            reader.getPosition(),
            state.getSizeBytes(),
            chunk.data(),
            isLast));
    long costBytes =
        Math.max(chunk.data().length, chunk.scannedBytes() / SCANNED_BYTES_PER_SENT_BYTE);
    stream.nextChunkNanos =
        Math.max(
            stream.limit.reserveBytes(costBytes, nowNanos),
            environment.getRepairPacer().getSendLimit().reserveBytes(costBytes, nowNanos));
    finishRead(answer);
    if (isLast) {
      closeAnswer(stream);
    } else {
      continueAnswer(stream);
    }
  }

  private long getNanos() {
    return environment.getEventLoop().getMonotonicNanos();
  }
}
