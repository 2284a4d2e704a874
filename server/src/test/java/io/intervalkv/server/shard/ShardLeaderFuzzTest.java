package io.intervalkv.server.shard;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.loop.RowCache;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/**
 * Interprets the input as requests to a shard leader, mixed with delays and leader changes. No
 * decodable request may cause an exception, because that would stop the node.
 */
public class ShardLeaderFuzzTest {
  private static final int MAX_STEP_COUNT = 60;
  private static final int[] DELAYS_MILLIS = {1, 2, 10, 60, 600, 3000, 45_000};

  public static void fuzzerTestOneInput(byte[] input) {
    ShardHarness shard = new ShardHarness();
    shard.isWatermarkAdvancing = true;
    RequestFuzzer fuzzer = new RequestFuzzer(input, shard);
    for (int step = 0; step < MAX_STEP_COUNT && fuzzer.hasInput(); step++) {
      switch (fuzzer.chooseIndex(16)) {
        case 0, 1 -> shard.advanceMillis(DELAYS_MILLIS[fuzzer.chooseIndex(DELAYS_MILLIS.length)]);
        case 2 -> shard.changeLeader();
        case 3 -> shard.isCommitting = false;
        case 4 -> shard.resumeCommitting();
        case 5 -> shard.closeConnection();
        case 6 -> answerAsOtherShard(shard);
        case 7 -> shard.rowCache = new RowCache(0);
        default -> fuzzer.sendRequest();
      }
    }
    shard.resumeCommitting();
    shard.advanceMillis(600);
    answerAsOtherShard(shard);
    shard.changeLeader();
  }

  /** The other shard is correct, so it gives the same answer for an id each time. */
  private static void answerAsOtherShard(ShardHarness shard) {
    List<ShardHarness.SentRequest> requests = List.copyOf(shard.sentRequests);
    shard.sentRequests.clear();
    for (ShardHarness.SentRequest sent : requests) {
      if (sent.request() instanceof Request.Resolve(AttemptId id)) {
        ParticipantState state =
            id.nonce() % 3 == 0 ? Aborted.UNSPECIFIED : new Vote(1, Vote.UNBOUNDED, 1);
        sent.handler().handleReply(new Reply.StateReply(state));
      }
    }
    shard.runPendingTasks();
  }

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "/fuzz/ShardLeader.csv", maxCharsPerColumn = -1)
  void acceptsCorpusInput(String description, String hexInput) {
    fuzzerTestOneInput(HexFormat.of().parseHex(hexInput));
  }
}
