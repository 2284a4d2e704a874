package io.intervalkv.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checks the forms of format 6 for what only format 7 can express. */
class EarlierFormatTest {
  private static final Key KEY = Key.of("key");
  private static final byte[] VALUE = {1, 2, 3};

  @Test
  void omitsTheExpiryTimeOfARow() {
    byte[] row = TaggedValues.encodeWithExpiryTime(VALUE, 5);
    byte[] expectedRow = TaggedValues.encodeByteString(VALUE);

    assertThat(ReadResult.decode(encode(new ReadResult(row, 1, 1, 1))).value())
        .isEqualTo(expectedRow);
    assertThat(ScannedRow.decode(encode(new ScannedRow(KEY, 1, row))).value())
        .isEqualTo(expectedRow);
    assertThat(ChangedRow.decode(encode(new ChangedRow(KEY, 1, row))).value())
        .isEqualTo(expectedRow);
  }

  @Test
  void refusesAPageThatIsNotFreshForItsWholeRange() {
    Reply page = new Reply.ScanReply(List.of(), KEY, 1, 1, false, true);

    assertThat(Reply.decode(encode(page)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.WAIT_EXPIRED);
  }

  @Test
  void reportsADenialAsAnInvalidRequest() {
    assertThat(Reply.decode(encode(new Reply.Failure(ErrorCode.PERMISSION_DENIED, "denied"))))
        .isEqualTo(new Reply.Failure(ErrorCode.INVALID_REQUEST, "denied"));
  }

  @Test
  void readsTheLatestStateInsteadOfNamingSilentShards() {
    List<Key> keys = List.of(KEY);
    Request read =
        new Request.Read(5, Request.Read.LATEST, keys, null, 0, TransactionTag.NONE, List.of(2));

    assertThat(Request.decode(encode(read)))
        .isEqualTo(new Request.Read(5, Request.Read.LATEST, keys));
  }

  @Test
  void asksOneShardInsteadOfACollector() {
    assertThat(Request.decode(encode(new Request.GetClusterVersion())))
        .isEqualTo(new Request.GetFreshVersion());
  }

  @Test
  void confirmsTheParticipantsOfEveryPrepare() {
    AttemptId id = new AttemptId(1, 2, 3);
    Request prepare =
        new Request.Prepare(id, 1, new int[] {1, 2}, 0, 1, 1, 1, List.of(), List.of(), 0);

    assertThat(Request.decode(encode(prepare)))
        .hasFieldOrPropertyWithValue("areParticipantsConfirmed", true);
    assertThat(Request.decode(new BinaryReader(prepare.encodeToBytes(7), 7)))
        .hasFieldOrPropertyWithValue("areParticipantsConfirmed", false);
  }

  @Test
  void declaresNoCaller() {
    assertThat(Request.decode(encode(new Request.DeclareCaller("name"))))
        .isEqualTo(new Request.UpdateIntents(0, true));
  }

  private static BinaryReader encode(Encodable message) {
    return new BinaryReader(message.encodeToBytes(6), 6);
  }
}
