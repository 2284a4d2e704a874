package io.intervalkv.simulation.check;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.ReadResult;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.server.shard.ShardSettings;
import io.intervalkv.simulation.network.Frame;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.SimulationFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks in true simulated time that the outcome and the idempotency row of a commit last for their
 * retention periods, which cannot begin before its first prepare request.
 */
public final class RetentionChecker {
  private record AbsentRow(long validFrom, long replyNanos) {}

  private final Scheduler scheduler;
  private final ShardSettings settings;
  private final Map<AttemptId, Long> prepareNanosById = new LinkedHashMap<>();
  private final Map<AttemptId, Long> forgottenNanosById = new HashMap<>();
  private final Map<AttemptId, Key> rowKeysById = new HashMap<>();
  private final Map<Key, List<AbsentRow>> absentRowsByKey = new HashMap<>();

  public RetentionChecker(Scheduler scheduler, ShardSettings settings) {
    this.scheduler = scheduler;
    this.settings = settings;
  }

  public void observeFrame(Frame frame) {
    RequestFrame request = frame.request();
    if (request == null) {
      return;
    }
    switch (request.request()) {
      case Request.Prepare prepare -> observePrepare(prepare);
      case Request.Read read when frame.reply() instanceof Reply.ReadReply reply ->
          observeReads(read.keys(), reply.results());
      case Request.GetOutcome query
          when frame.reply() instanceof Reply.StateReply(ParticipantState.Forgotten _) ->
          forgottenNanosById.putIfAbsent(query.id(), scheduler.getNowNanos());
      default -> {}
    }
  }

  private void observePrepare(Request.Prepare prepare) {
    prepareNanosById.putIfAbsent(prepare.id(), scheduler.getNowNanos());
    for (KeyAccess access : prepare.accesses()) {
      if (access.value() != null && access.key().isInReservedNamespace()) {
        rowKeysById.put(prepare.id(), access.key());
      }
    }
  }

  private void observeReads(List<Key> keys, List<ReadResult> results) {
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index).value() == null && keys.get(index).isInReservedNamespace()) {
        absentRowsByKey
            .computeIfAbsent(keys.get(index), _ -> new ArrayList<>())
            .add(new AbsentRow(results.get(index).validFrom(), scheduler.getNowNanos()));
      }
    }
  }

  /** Throws {@link SimulationFailure} if a record expired early. Call it last. */
  public void verifyRetention(ProtocolObserver observer) {
    prepareNanosById.forEach(
        (id, prepareNanos) -> {
          if (observer.findDecision(id) instanceof ParticipantState.Committed(long version)) {
            verifyCommit(id, version, prepareNanos);
          }
        });
  }

  private void verifyCommit(AttemptId id, long version, long prepareNanos) {
    Long forgottenNanos = forgottenNanosById.get(id);
    if (forgottenNanos != null) {
      verifyAge("outcome", id, forgottenNanos - prepareNanos, settings.outcomeRetention());
    }
    for (AbsentRow row : absentRowsByKey.getOrDefault(rowKeysById.get(id), List.of())) {
      if (row.validFrom() > version) {
        verifyAge(
            "idempotency_row",
            id,
            row.replyNanos() - prepareNanos,
            settings.idempotencyRetention());
      }
    }
  }

  private void verifyAge(String recordName, AttemptId id, long ageNanos, Duration retention) {
    scheduler.getTrace().addCount("check.expired_" + recordName, 1);
    if (ageNanos < retention.toNanos()) {
      throw new SimulationFailure(
          "the %s of id=%s expired within %s, but its retention is %s"
              .formatted(recordName, id, Duration.ofNanos(ageNanos), retention));
    }
  }
}
