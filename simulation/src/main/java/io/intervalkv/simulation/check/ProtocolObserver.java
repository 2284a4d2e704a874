package io.intervalkv.simulation.check;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.ReadResult;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.message.ScannedRow;
import io.intervalkv.simulation.network.Frame;
import io.intervalkv.simulation.runtime.Machine;
import io.intervalkv.simulation.runtime.SimulationFailure;
import io.intervalkv.simulation.runtime.Trace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks the invariants of the commit and read protocols on the request and reply frames, including
 * those that are lost and those that no application sees.
 */
public final class ProtocolObserver {
  /**
   * @param intentOwnerId the owner that claimed the key with this read, or {@link
   *     IntentClaim#NO_OWNER}
   */
  private record ObservedRead(
      Key key, long writeVersion, long validFrom, long validThrough, long intentOwnerId) {
    ObservedRead(Key key, long writeVersion, long validFrom, long validThrough) {
      this(key, writeVersion, validFrom, validThrough, IntentClaim.NO_OWNER);
    }
  }

  private record ObservedScan(ScanRange range, long validFrom, long validThrough) {}

  private final Trace trace;
  private final PromiseChecker promises = new PromiseChecker();
  private final Map<AttemptId, ObservedAttempt> attempts = new LinkedHashMap<>();
  private final List<ObservedRead> reads = new ArrayList<>();
  private final List<ObservedScan> scans = new ArrayList<>();
  private boolean allowsFeedRefusals;

  public ProtocolObserver(Trace trace) {
    this.trace = trace;
  }

  /** Throws {@link SimulationFailure} if {@code frame} contradicts an earlier frame. */
  public void observeFrame(Frame frame) {
    RequestFrame request = frame.request();
    Reply reply = frame.reply();
    if (request != null && reply == null) {
      observeRequest(request.request(), frame.source());
      if (request.request() instanceof Request.Prepare prepare) {
        promises.addPrepare(request.shardId(), prepare);
      }
    } else if (request != null && reply != null) {
      observeReply(request, reply);
    }
  }

  /** Returns the outcome that a frame has reported or that the votes imply, or null. */
  public @Nullable Decision findDecision(AttemptId id) {
    return getAttempt(id).getDecision();
  }

  /**
   * Like {@link #findDecision}, once no vote is undecided and no prepare request is in flight. A
   * commit on several shards has then been reported in a frame, but one on a single shard may not.
   */
  public @Nullable Decision findFinalDecision(AttemptId id) {
    ObservedAttempt attempt = getAttempt(id);
    return attempt.getDecision() == null && attempt.getRequiredVoteCount() != 1
        ? ParticipantState.Aborted.UNSPECIFIED
        : attempt.getDecision();
  }

  /**
   * Checks that no write committed inside a range of versions that a read or scan reply promised.
   */
  public void verifyReadRanges() {
    NavigableMap<Key, NavigableMap<Long, AttemptId>> writersByKey = new TreeMap<>();
    attempts.forEach(
        (id, attempt) -> {
          String deferral = attempt.describeDeferral();
          if (deferral != null) {
            trace.addCount(deferral, 1);
          }
          if (attempt.getDecision() instanceof Committed committed) {
            for (Key key : attempt.getWrittenKeys()) {
              writersByKey.computeIfAbsent(key, _ -> new TreeMap<>()).put(committed.version(), id);
            }
          }
        });
    for (ObservedRead read : reads) {
      verifyPromise(read, writersByKey.getOrDefault(read.key, Collections.emptyNavigableMap()));
    }
    for (ObservedScan scan : scans) {
      writersByKey.forEach(
          (key, writers) -> {
            if (scan.range.contains(key)) {
              verifyPromise(new ObservedRead(key, 0, scan.validFrom, scan.validThrough), writers);
            }
          });
    }
  }

  private void verifyPromise(ObservedRead read, NavigableMap<Long, AttemptId> writers) {
    Map.Entry<Long, AttemptId> write =
        writers.higherEntry(read.writeVersion > 0 ? read.writeVersion : read.validFrom);
    // A promise does not bind the attempt that claimed the key with the read.
    if (write != null
        && read.intentOwnerId != IntentClaim.NO_OWNER
        && read.intentOwnerId == getAttempt(write.getValue()).getIntentOwnerId()) {
      trace.addCount("commit.below_own_promise", write.getKey() <= read.validThrough ? 1 : 0);
      write = writers.higherEntry(write.getKey());
    }
    if (write != null && write.getKey() <= read.validThrough) {
      throw new SimulationFailure(
          "attempt %s committed at %d, inside the range of %s"
              .formatted(write.getValue(), write.getKey(), read));
    }
  }

  private void observeRequest(Request request, Machine source) {
    switch (request) {
      case Request.Prepare prepare -> getAttempt(prepare.id()).addPrepare(prepare);
      case Request.Reserve _ -> trace.addCount("request.Reserve", 1);
      case Request.Resolve resolve -> getAttempt(resolve.id()).markResolutionPossible();
      case Request.GetVote query -> getAttempt(query.id()).markResolutionPossible();
      case Request.Decide decide when decide.isFromResolver() ->
          getAttempt(decide.id()).addDecision(decide.decision(), source.toString());
      case Request.Decide decide ->
          getAttempt(decide.id()).addClientDecision(decide.decision(), source.toString());
      default -> {}
    }
  }

  /** For a test that exceeds the limit of feeds. */
  public void allowFeedRefusals() {
    allowsFeedRefusals = true;
  }

  private void observeReply(RequestFrame frame, Reply reply) {
    if (reply instanceof Reply.Failure failure) {
      trace.addCount("reply.failure." + failure.code(), 1);
      if (failure.code() == ErrorCode.INVALID_REQUEST
          && !(frame.request() instanceof Request.SetNodeState)
          && !(frame.request() instanceof Request.FinalizeUpgrade)
          && !(allowsFeedRefusals && frame.request() instanceof Request.UpdateFeed)) {
        throw new SimulationFailure(
            "shard %d refused %s: %s"
                .formatted(frame.shardId(), frame.request(), failure.message()));
      }
    } else if (reply instanceof Reply.ReadReply readReply
        && frame.request() instanceof Request.Read read) {
      observeReads(read, readReply.results());
    } else if (reply instanceof Reply.ScanReply page) {
      observePage(frame.request(), page);
    } else if (reply instanceof Reply.StateReply(ParticipantState state)) {
      AttemptId id =
          switch (frame.request()) {
            case Request.Prepare prepare -> prepare.id();
            case Request.Resolve resolve -> resolve.id();
            case Request.GetVote query -> query.id();
            case Request.GetOutcome query -> query.id();
            default -> throw new SimulationFailure(frame.request() + " was answered with " + reply);
          };
      trace.addCount(
          "reply." + frame.request().getClass().getSimpleName() + "." + describeState(state), 1);
      if (frame.request() instanceof Request.GetOutcome) {
        getAttempt(id).markResolutionPossible();
      }
      getAttempt(id).addShardState(frame.shardId(), state);
      if (state instanceof ParticipantState.Vote vote) {
        promises.verifyVote(id, frame.shardId(), vote);
      }
    }
  }

  private void observeReads(Request.Read request, List<ReadResult> results) {
    trace.addCount(
        request.atVersion() == Request.Read.LATEST ? "reply.Read.latest" : "reply.Read.at_version",
        1);
    for (int index = 0; index < results.size(); index++) {
      ReadResult result = results.get(index);
      addRead(
          new ObservedRead(
              request.keys().get(index),
              result.writeVersion(),
              result.validFrom(),
              result.validThrough(),
              request.claim() != null && index < request.claimedKeyCount()
                  ? request.claim().ownerId()
                  : IntentClaim.NO_OWNER));
    }
  }

  private void observePage(Request request, Reply.ScanReply page) {
    Key lastKey = page.lastKey();
    trace.addCount(
        "reply." + request.getClass().getSimpleName() + (lastKey == null ? ".last" : ".partial"),
        1);
    for (ScannedRow row : page.rows()) {
      addRead(
          new ObservedRead(row.key(), row.writeVersion(), page.validFrom(), page.validThrough()));
    }
    if (request instanceof Request.Scan scan) {
      scans.add(
          new ObservedScan(
              lastKey == null
                  ? scan.range()
                  : scan.range().getPartThrough(lastKey, scan.isReverse()),
              page.validFrom(),
              page.validThrough()));
      promises.addPromise(scans.getLast().range, page.validThrough());
    }
  }

  private void addRead(ObservedRead read) {
    reads.add(read);
    // A row above the barrier is valid at its own version without a promise.
    if (read.validThrough > read.writeVersion) {
      promises.addPromise(read.key, read.validThrough, read.intentOwnerId);
    }
  }

  private static String describeState(ParticipantState state) {
    if (state instanceof ParticipantState.Vote vote
        && vote.upper() != ParticipantState.Vote.UNBOUNDED) {
      return "BoundedVote";
    }
    return state.getClass().getSimpleName();
  }

  private ObservedAttempt getAttempt(AttemptId id) {
    return attempts.computeIfAbsent(id, ObservedAttempt::new);
  }
}
