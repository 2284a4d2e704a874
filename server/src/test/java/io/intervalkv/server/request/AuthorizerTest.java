package io.intervalkv.server.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.CounterAdd;
import io.intervalkv.protocol.FeedNamespaces;
import io.intervalkv.protocol.IdempotencyRowKeys;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.access.AccessLevel;
import io.intervalkv.protocol.access.AccessList;
import io.intervalkv.protocol.access.Denials;
import io.intervalkv.protocol.access.OwnedIds;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.ScanAccess;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Checks the requests that the Java client never sends, or only under another name. */
class AuthorizerTest {
  private static final AccessList LIST =
      AccessList.EMPTY
          .withGrant("app", "bins", AccessLevel.WRITE)
          .withGrant("app", "rates", AccessLevel.READ)
          .withGrant("premium", "bins.premium", AccessLevel.WRITE)
          .withGrant("audit", AccessList.ALL_NAMESPACES, AccessLevel.READ)
          .withRevocation("leaked", true);
  private static final Key BIN = createKey("bins");
  private static final Key RATE = createKey("rates");
  private static final Key SECRET = createKey("bins2");

  @Test
  void deniesEachRequestThatNamesTheIdOfAnother() {
    List<Function<AttemptId, Request>> factories =
        List.of(
            id -> new Request.Decide(id, new ParticipantState.Committed(5), false),
            id -> new Request.Reserve(id, 0, 0),
            Request.Resolve::new,
            Request.GetOutcome::new,
            id -> new Request.Pin(id.nonce(), 0, 0, 0),
            id -> createPrepare(id, List.of(), List.of(createWrite(BIN))));
    for (Function<AttemptId, Request> factory : factories) {
      assertThat(checkRequest("app", factory.apply(createId("app")))).isNull();
      assertThat(checkRequest("app", factory.apply(createId("other"))))
          .contains("was not created under");
      assertThat(checkRequest("audit", factory.apply(createId("app"))))
          .contains("was not created under");
      assertThat(checkRequest("other", factory.apply(createId("app")))).isNull();
    }
  }

  @Test
  void checksEveryAccessOfAPrepare() {
    assertThat(checkAccesses(createWrite(BIN), createRead(RATE))).isNull();
    assertThat(checkRequest("app", new Request.Read(0, 0, List.of(createKey(Key.PROBE_NAMESPACE)))))
        .isNull();
    for (KeyAccess access :
        List.of(
            createWrite(RATE),
            new KeyAccess(RATE, 0, true, null),
            new KeyAccess(RATE, new CounterAdd(1, 0, 9)),
            createRead(SECRET),
            createRead(Key.of("a")),
            createRead(createKey(FeedNamespaces.RECORDS)))) {
      assertThat(checkAccesses(createWrite(BIN), access)).as("%s", access).contains("has no grant");
    }
    List<ScanAccess> scans =
        List.of(new ScanAccess(new ScanRange(SECRET, new byte[0], null), 1, 1));
    assertThat(checkRequest("app", createPrepare(createId("app"), scans, List.of())))
        .contains("has no grant to read");
  }

  @Test
  void writesAnIdempotencyRowOnlyInAGrantedScope() {
    Key ownName = Key.of("order", "bins.book").withNamespace(Key.NAMED_IDEMPOTENCY_NAMESPACE);
    KeyAccess ownRow = createWrite(IdempotencyRowKeys.createRowKey(ownName));
    assertThat(checkAccesses(ownRow, createRead(ownName))).isNull();
    assertThat(checkAccesses(ownRow)).isNotNull();
    assertThat(checkAccesses(createWrite(ownName))).isNotNull();
    for (String scope : List.of("rates.set", "bins2", "billing")) {
      Key name = ownName.withSort(scope.getBytes(StandardCharsets.UTF_8));
      KeyAccess row = createWrite(IdempotencyRowKeys.createRowKey(name));
      assertThat(checkAccesses(row, createRead(name))).isNotNull();
      assertThat(checkAccesses(row, createRead(ownName))).isNotNull();
      assertThat(checkRequest("app", new Request.Read(0, 0, List.of(name)))).contains("the scope");
    }
    assertThat(checkRequest("app", new Request.Enumerate(1, ownRow.key(), true, 1, false)))
        .isNotNull();
    assertThat(checkRequest("audit", new Request.Enumerate(1, ownRow.key(), true, 1, true)))
        .isNull();
    assertThat(
            checkRequest(
                "audit",
                createPrepare(createId("audit"), List.of(), List.of(ownRow, createRead(ownName)))))
        .isNotNull();
  }

  @Test
  void assignsEachScopeToOneNamespace() {
    assertThat(List.of("bins", "bins.book", "bins.premium"))
        .allMatch(scope -> mayUseScope("app", scope) && !mayUseScope("premium", scope));
    assertThat(mayUseScope("premium", "bins.premium.book")).isTrue();
    assertThat(mayUseScope("app", "bins.premium.book")).isFalse();
  }

  private static boolean mayUseScope(String name, String scope) {
    Key namedKey = Key.of("order", scope).withNamespace(Key.NAMED_IDEMPOTENCY_NAMESPACE);
    return checkRequest(name, new Request.Read(0, 0, List.of(namedKey))) == null;
  }

  @Test
  void leavesARevokedNameOnlyItsOwnOutcomes() {
    assertThat(checkRequest("leaked", new Request.GetOutcome(createId("leaked")))).isNull();
    assertThat(checkRequest("leaked", new Request.Resolve(createId("app")))).isNotNull();
    assertThat(checkRequest("leaked", new Request.GetStatus())).contains("are revoked");
    RequestOrigin administrator = new RequestOrigin(1, "leaked", AccessRole.ADMINISTRATOR);
    assertThat(
            checkRequest(
                new Authorizer(), administrator, new Request.SetRevocation("leaked", false, 1)))
        .contains("are revoked");
    assertThat(
            checkRequest(
                new Authorizer(),
                new RequestOrigin(1, "leaked", AccessRole.NODE),
                new Request.GetStatus()))
        .isNull();
  }

  @Test
  void givesAGatewayTheMapForARevokedCaller() {
    assertThat(checkForCaller("gateway", "leaked", new Request.GetClusterMap())).isNull();
    assertThat(checkForCaller("leaked", "app", new Request.GetClusterMap())).isNotNull();
  }

  @Test
  @ExpectedToFail("A new session needs the map, which also has the addresses and all grants")
  void letsARevokedNameOpenASessionForItsOutcomes() {
    assertThat(checkRequest("leaked", new Request.GetClusterMap())).isNull();
  }

  @Test
  void tellsTheDenialsOfAGatewayFromThoseOfItsCaller() {
    Request read = new Request.Read(0, 0, List.of(SECRET));
    assertThat(checkRequest("leaked", read)).matches(Denials::concernsGateway);
    assertThat(checkForCaller("leaked", "other", read)).matches(Denials::concernsGateway);
    for (String callerName : List.of("leaked", "app")) {
      assertThat(checkForCaller("gateway", callerName, read))
          .matches(denial -> !Denials.concernsGateway(denial));
    }
  }

  @Test
  void givesNoRightToTheSenderThatDeclaresACaller() {
    Request read = new Request.Read(0, 0, List.of(BIN));
    assertThat(checkForCaller("gateway", "app", read)).isNull();
    assertThat(checkForCaller("gateway", "app", new Request.Read(0, 0, List.of(SECRET))))
        .contains("\"app\" has no grant");
    assertThat(checkForCaller("gateway", "operator", new Request.ListNodes()))
        .contains("requires the role");
    assertThat(checkForCaller("app", "other", read)).contains("needs all access");
    assertThat(checkForCaller("leaked", "other", read)).contains("needs all access");
    Authorizer authorizer = new Authorizer();
    authorizer.declareCaller(createOrigin("gateway"), "app");
    assertThatThrownBy(() -> authorizer.declareCaller(createOrigin("gateway"), "other"))
        .isInstanceOf(MalformedDataException.class);
  }

  private static @Nullable String checkForCaller(
      String gatewayName, String callerName, Request request) {
    Authorizer authorizer = new Authorizer();
    authorizer.declareCaller(createOrigin(gatewayName), callerName);
    return checkRequest(authorizer, createOrigin(gatewayName), request);
  }

  private static @Nullable String checkAccesses(KeyAccess... accesses) {
    return checkRequest("app", createPrepare(createId("app"), List.of(), List.of(accesses)));
  }

  private static @Nullable String checkRequest(String name, Request request) {
    return checkRequest(new Authorizer(), createOrigin(name), request);
  }

  private static @Nullable String checkRequest(
      Authorizer authorizer, RequestOrigin sender, Request request) {
    return authorizer.checkRequest(sender, request, AccessPolicy.getRequiredRole(request), LIST);
  }

  private static RequestOrigin createOrigin(String name) {
    return new RequestOrigin(1, name, AccessRole.CLIENT);
  }

  private static Request createPrepare(
      AttemptId id, List<ScanAccess> scans, List<KeyAccess> accesses) {
    return new Request.Prepare(id, 1, new int[] {1}, 0, 0, 1, 0, accesses, scans, 0);
  }

  private static AttemptId createId(String name) {
    return new AttemptId(1, OwnedIds.createId(0x123456789ABCDEFL, OwnedIds.computeSeed(name)), 1);
  }

  private static KeyAccess createRead(Key key) {
    return new KeyAccess(key, 0, false, null);
  }

  private static KeyAccess createWrite(Key key) {
    return new KeyAccess(key, KeyAccess.NOT_READ, true, new byte[1]);
  }

  private static Key createKey(String namespace) {
    return Key.of("a").withNamespace(namespace);
  }
}
