package io.intervalkv.server.request;

import static io.intervalkv.protocol.cluster.AccessRole.ADMINISTRATOR;
import static io.intervalkv.protocol.cluster.AccessRole.CLIENT;
import static io.intervalkv.protocol.cluster.AccessRole.MONITOR;
import static io.intervalkv.protocol.cluster.AccessRole.NODE;
import static io.intervalkv.protocol.cluster.AccessRole.PROXY;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.protocol.message.FrameGenerator;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.server.metrics.LoopDiagnostics;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionRefusedException;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.diagnostics.SlowLog;
import io.intervalkv.transport.testing.ManualEventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Sends each kind of message with each role. The expected roles are those of docs/security.md. */
class AccessPolicyTest {
  @Test
  void admitsEachRequestTypeOnlyFromItsRoles() {
    Set<Class<?>> sentTypes = new HashSet<>();
    for (int seed = 0; seed < 20; seed++) {
      for (RequestFrame generated : new FrameGenerator(seed).generateRequests()) {
        RequestFrame frame = new RequestFrame(1, 1, 1, generated.request());
        sentTypes.add(frame.request().getClass());
        assertThat(listAdmittedRoles(connection -> sendRequest(frame, connection)))
            .as("%s", frame.request())
            .isEqualTo(getExpectedRoles(frame.request()));
      }
    }
    assertThat(sentTypes).containsAll(listRecordTypes(Request.class).toList());
  }

  @Test
  void limitsAnAssertedOriginToTheRightsOfItsSender() {
    RequestFrame outcome =
        new RequestFrame(1, 1, 1, new Request.GetOutcome(new AttemptId(1, 2, 3)));
    RequestFrame checksum = new RequestFrame(1, 1, 1, new Request.GetChecksum());
    assertThat(listAssertingRoles(outcome, CLIENT)).containsExactly(PROXY, NODE);
    assertThat(listAssertingRoles(outcome, MONITOR)).isEmpty();
    assertThat(listAssertingRoles(checksum, ADMINISTRATOR)).containsExactly(NODE);
  }

  private static List<AccessRole> listAssertingRoles(RequestFrame frame, AccessRole assertedRole) {
    RequestFrame forwarded =
        frame.withAssertedOrigin(new RequestOrigin(2, "session", assertedRole));
    return listAdmittedRoles(connection -> sendRequest(forwarded, connection));
  }

  @ParameterizedTest
  @EnumSource(Handshake.Purpose.class)
  void admitsEachKindOfConnectionOnlyFromItsRoles(Handshake.Purpose purpose) {
    for (int source : List.of(Endpoints.NONE, Endpoints.createEndpoint(2, 0))) {
      Handshake handshake = new Handshake(purpose, 0, source, Endpoints.NONE);
      assertThat(
              listAdmittedRoles(connection -> AccessPolicy.checkHandshake(handshake, connection)))
          .isEqualTo(
              switch (purpose) {
                case REQUESTS ->
                    source == Endpoints.NONE
                        ? List.of(MONITOR, CLIENT, PROXY, ADMINISTRATOR, NODE)
                        : List.of(NODE);
                case INITIALIZATION -> List.of(ADMINISTRATOR, NODE);
                default -> List.of(NODE);
              });
    }
  }

  private static List<AccessRole> getExpectedRoles(Request request) {
    return switch (request) {
      case Request.GetClusterMap _, Request.GetStatus _ ->
          List.of(MONITOR, CLIENT, PROXY, ADMINISTRATOR, NODE);
      case Request.Decide decide when decide.isFromResolver() -> List.of(NODE);
      case Request.Decide _,
          Request.DeclareCaller _,
          Request.Enumerate _,
          Request.GetFreshVersion _,
          Request.GetClusterVersion _,
          Request.GetOutcome _,
          Request.OpenFeed _,
          Request.Pin _,
          Request.ReadFeed _,
          Request.Prepare _,
          Request.Read _,
          Request.Reserve _,
          Request.Resolve _,
          Request.Scan _,
          Request.UpdateIntents _ ->
          List.of(CLIENT, PROXY, ADMINISTRATOR, NODE);
      case Request.GetChecksum _,
          Request.ListNodes _,
          Request.ConfirmDisk _,
          Request.ListUndecided _,
          Request.UpdateRestore _,
          Request.UpdateFeed _,
          Request.ListFeeds _,
          Request.FinalizeUpgrade _,
          Request.SetGrant _,
          Request.SetRevocation _,
          Request.SetNodeState _ ->
          List.of(ADMINISTRATOR, NODE);
      default -> List.of(NODE);
    };
  }

  private static Stream<Class<?>> listRecordTypes(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(AccessPolicyTest::listRecordTypes)
        : Stream.of(type);
  }

  private static List<AccessRole> listAdmittedRoles(Consumer<Connection> operation) {
    return Stream.of(AccessRole.values()).filter(role -> isAdmitted(role, operation)).toList();
  }

  private static boolean isAdmitted(AccessRole role, Consumer<Connection> operation) {
    List<String> results = new ArrayList<>();
    try {
      operation.accept(new RecordingConnection(role, results));
    } catch (ConnectionRefusedException | MalformedDataException exception) {
      assertThat(exception).hasMessageStartingWith("permission denied");
      return false;
    }
    return results.stream().noneMatch(result -> result.contains("permission denied"));
  }

  private static void sendRequest(RequestFrame frame, Connection connection) {
    ManualEventLoop loop = new ManualEventLoop();
    new RequestDispatcher(
            loop,
            new RequestLimits(4, 1 << 20, 32 << 10, 2 << 20),
            new LoopDiagnostics(loop, SlowLog.DEFAULT_THRESHOLD))
        .acceptConnection(connection)
        .handleFrame(createReader(frame));
  }

  private static BinaryReader createReader(Encodable frame) {
    BinaryWriter writer = new BinaryWriter();
    frame.encode(writer);
    return new BinaryReader(writer.getBuffer(), 0, writer.getSize());
  }

  private record RecordingConnection(AccessRole role, List<String> replies) implements Connection {
    @Override
    public RequestOrigin getOrigin() {
      return new RequestOrigin(1, "test", role);
    }

    @Override
    public void send(Encodable frame) {
      replies.add(ReplyFrame.decode(createReader(frame)).reply().toString());
    }

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void close() {}
  }
}
