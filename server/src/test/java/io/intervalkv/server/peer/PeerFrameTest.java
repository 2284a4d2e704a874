package io.intervalkv.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.PromiseStatus;
import io.intervalkv.raft.Admission;
import io.intervalkv.raft.AppliedPosition;
import io.intervalkv.raft.Credential;
import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.raft.Membership;
import io.intervalkv.raft.RaftMessage;
import io.intervalkv.server.statemachine.LeaderState;
import io.intervalkv.server.statemachine.ReadVersions;
import io.intervalkv.storage.state.RepairQuery;
import io.intervalkv.storage.wal.DurablePosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PeerFrameTest {
  private static final int FORMAT_VERSION = FormatRange.SUPPORTED.maxVersion();

  static List<PeerFrame> listFrames() {
    List<LogEntry> entries =
        List.of(
            new LogEntry(301, 4, LogEntry.Type.NO_OP, new byte[0]),
            new LogEntry(302, 5, LogEntry.Type.COMMAND, new byte[] {1, 2, 3}));
    Credential admitted = new Credential.Admitted(-9);
    Credential recovering = new Credential.Recovering(-7, 8, true, List.of(0L, -9L));
    List<PeerFrame> frames = new ArrayList<>();
    for (RaftMessage message :
        List.of(
            new RaftMessage.AppendRequest(5, 2, 300, 3, 299, entries),
            new RaftMessage.AppendRequest(5, 2, 300, 3, 299, List.of()),
            new RaftMessage.AppendResponse(5, admitted, 1L << 40),
            new RaftMessage.AppendRejection(5, recovering, 2, 300, 200, 3, 100),
            new RaftMessage.SnapshotOffer(5, 200),
            new RaftMessage.Heartbeat(5, 299, 298, 7, true),
            new RaftMessage.HeartbeatResponse(5, recovering, 300, true, false, false, false),
            new RaftMessage.VoteRequest(6, -7, 2, 302, 5, true),
            new RaftMessage.VoteResponse(6, admitted, -7, false, true),
            new RaftMessage.AdvanceVote(6, admitted, -7, new LogPosition(302, 5)),
            new RaftMessage.TimeoutNow(5))) {
      frames.add(
          new PeerFrame.RaftFrame(130, new DurablePosition(3, 400), 1L << 50, 1L << 49, message));
    }
    frames.add(new PeerFrame.DiskPosition(new DurablePosition(3, 400)));
    for (Credential credential :
        List.of(
            new Credential.Admitted(-9, 512, List.of(-3L, 4L)),
            new Credential.Recovering(-7, 8, true, List.of(-9L), 512))) {
      frames.add(
          new PeerFrame.RaftFrame(
              130, DurablePosition.START, 0, 0, new RaftMessage.AppendResponse(5, credential, 6)));
    }
    frames.add(
        new PeerFrame.PromiseUpdate(
            7, new Promise(-9, 2, -8, new LogPosition(300, 5), 4, -7), true, -6));
    frames.add(new PeerFrame.AppendWaiver(130, 1L << 40));
    frames.add(new PeerFrame.FenceRequest(7));
    frames.add(new PeerFrame.PromiseReply(7, -9, 2, PromiseStatus.FENCED));
    frames.add(new PeerFrame.DiskQuery(7));
    frames.add(
        new PeerFrame.DiskReport(
            7,
            new DurablePosition(3, 400),
            List.of(
                new ReplicaReport(
                    130,
                    true,
                    true,
                    false,
                    new LogPosition(900, 4),
                    new Membership(
                        List.of(256, 512),
                        List.of(),
                        512,
                        256,
                        7,
                        List.of(new Admission(256, 8, -7, -9))),
                    8))));
    AppliedPosition position =
        new AppliedPosition(new LogPosition(9, 4), new Membership(List.of(256, 512), List.of(768)));
    frames.add(
        new PeerFrame.Ping(
            1,
            2,
            3,
            4,
            5,
            6,
            7,
            true,
            new NodeHealth(8, 16, 19, 9, 10, 18, 17, true, false),
            new PeerFrame.PingCounts(12, 13, 14),
            15));
    frames.add(new PeerFrame.RepairRequest(7, -5, new RepairQuery(new byte[] {0}, 3)));
    frames.add(new PeerFrame.RepairData(7, -5, 3, position, 1L << 40, new byte[] {8, 9}, true));
    frames.add(new PeerFrame.RepairCredit(7, -5, 4, true));
    Key key = Key.of("key");
    IntentClaim claim = new IntentClaim(-3, 4, true, IntentClaim.ReadMode.NEVER, false, 5, 6);
    frames.add(new PeerFrame.TransferNotice(7, 300, List.of(key)));
    frames.add(new PeerFrame.TransferAck(7, true));
    frames.add(new PeerFrame.PortProbeFailure());
    frames.add(new PeerFrame.BlockedPortConfirmation());
    frames.add(new PeerFrame.LogStall());
    frames.add(new PeerFrame.ReplicaStall(7));
    frames.add(new PeerFrame.RepairStatus(7, -5, true, 6));
    frames.add(
        new PeerFrame.Handover(
            7,
            new LogPosition(302, 5),
            new LeaderState(
                new ReadVersions(new long[] {9, 8, 8, 1L << 50}, new long[] {0, 3, 0}, 2),
                11,
                List.of(new LeaderState.VoteTimeouts(new AttemptId(1, 2, 3), 12, 13)),
                List.of(new LeaderState.Intents(claim, List.of(key), List.of(), 7)),
                List.of(new LeaderState.Queue(key, 14, 15, List.of(claim))))));
    return frames;
  }

  @ParameterizedTest
  @MethodSource("listFrames")
  void decodesWhatItEncodes(PeerFrame frame) {
    assertThat(
            PeerFrame.decode(new BinaryReader(frame.encodeToBytes(FORMAT_VERSION), FORMAT_VERSION)))
        .usingRecursiveComparison()
        .isEqualTo(frame);
  }

  @ParameterizedTest
  @MethodSource("listFrames")
  void keepsItsEncodingInTheEarlierFormat(PeerFrame frame) {
    byte[] bytes = frame.encodeToBytes();
    assertThat(PeerFrame.decode(new BinaryReader(bytes)).encodeToBytes()).isEqualTo(bytes);
  }

  @ParameterizedTest
  @MethodSource("listFrames")
  void rejectsTruncatedFrame(PeerFrame frame) {
    byte[] bytes = frame.encodeToBytes(FORMAT_VERSION);
    BinaryReader reader = new BinaryReader(Arrays.copyOf(bytes, bytes.length - 1), FORMAT_VERSION);
    assertThatThrownBy(() -> PeerFrame.decode(reader)).isInstanceOf(MalformedDataException.class);
  }
}
