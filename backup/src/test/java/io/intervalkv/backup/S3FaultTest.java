package io.intervalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes to a loopback server that stores only the keys of its objects. */
class S3FaultTest {
  private static final String BUCKET_PATH = "/bucket/";

  /** Instead of a status code, the server closes the connection. */
  private static final int NO_RESPONSE = 0;

  private final Set<String> keys = ConcurrentHashMap.newKeySet();
  private final Queue<Integer> failureCodes = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean stallsNextUpload = new AtomicBoolean();
  private final List<String> log = new CopyOnWriteArrayList<>();
  private volatile boolean ignoresCondition;
  private volatile boolean requiresChecksum;
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    // With credentials and a region, the SDK asks no metadata service.
    System.setProperty("aws.accessKeyId", "test");
    System.setProperty("aws.secretAccessKey", "secret");
    System.setProperty("aws.disableEc2Metadata", "true");
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void refusesAServerThatReplacesObjects() {
    ignoresCondition = true;
    assertRefusal("daily", "ignores If-None-Match");
  }

  @Test
  void refusesAPrefixThatTheServerDoesNotList() {
    assertRefusal("daily//monday", "does not list a new object");
  }

  @Test
  void writesToABucketThatRequiresAChecksum() throws IOException {
    requiresChecksum = true;
    try (ObjectStore store = openStore("daily", S3Requests.STALL_TIMEOUT)) {
      assertThat(store.createObject("object", new byte[1])).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {409, 500, 503})
  void repeatsAWriteAfterMoreErrorsThanTheSdkRepeats(int statusCode) throws IOException {
    try (ObjectStore store = openStore("daily", S3Requests.STALL_TIMEOUT)) {
      store.createObject("first", new byte[1]);
      failureCodes.addAll(Collections.nCopies(5, statusCode));

      assertThat(store.createObject("second", new byte[1])).isTrue();
    }
    assertThat(keys).containsOnly("daily/first", "daily/second");
  }

  /** The first request could still create the object after its deletion. */
  @ParameterizedTest
  @ValueSource(ints = {503, NO_RESPONSE})
  void reportsARepeatedWrite(int statusCode) throws IOException {
    try (ObjectStore store = openStore("daily", S3Requests.STALL_TIMEOUT)) {
      assertThat(store.createObjectOnce("first", new byte[1])).isTrue();
      failureCodes.add(statusCode);

      assertThat(store.createObjectOnce("second", new byte[1])).isFalse();
    }
  }

  @Test
  void repeatsNoWriteThatWasDenied() throws IOException {
    try (ObjectStore store = openStore("daily", S3Requests.STALL_TIMEOUT)) {
      store.createObject("first", new byte[1]);
      failureCodes.add(403);

      assertThatThrownBy(() -> store.createObject("second", new byte[1]))
          .hasMessageContainingAll("cannot write s3://bucket/daily/second", "403");
    }
  }

  @Test
  void repeatsAnUploadThatTheServerDoesNotRead() throws IOException {
    try (ObjectStore store = openStore("daily", Duration.ofSeconds(10))) {
      store.createObject("first", new byte[1]);
      stallsNextUpload.set(true);

      store.createObject("second", new byte[32 << 20]);
    }
    assertThat(keys).contains("daily/second");
    assertThat(log).anyMatch(line -> line.contains("no progress for 10000 ms"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sso.auth.SsoProfileCredentialsProviderFactory",
        "ssooidc.SsoOidcProfileTokenProviderFactory",
        "signin.auth.LoginProfileCredentialsProviderFactory"
      })
  void hasTheClassesThatTheSdkLoadsForSingleSignOn(String className) {
    assertThatCode(() -> Class.forName("software.amazon.awssdk.services." + className))
        .doesNotThrowAnyException();
  }

  private void assertRefusal(String prefix, String expectedCause) {
    try (ObjectStore store = openStore(prefix, S3Requests.STALL_TIMEOUT)) {
      assertThatThrownBy(() -> store.createObject("object", new byte[1]))
          .isInstanceOf(TransferException.class)
          .hasMessageContaining(expectedCause);
    }
    assertThat(keys).isEmpty();
  }

  private ObjectStore openStore(String prefix, Duration stallTimeout) {
    return S3Store.openBucket(
        "s3://bucket/%s?endpoint=http://127.0.0.1:%d"
            .formatted(prefix, server.getAddress().getPort()),
        new S3Requests(
            new TransferSettings(1, 1e9, 1e9, false, ClusterFixture.TIMEOUT, log::add),
            stallTimeout));
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    if (stallsNextUpload.getAndSet(false)) {
      return;
    }
    try (exchange) {
      var _ = exchange.getRequestBody().readAllBytes();
      if (exchange.getRequestMethod().equals("GET")) {
        byte[] listing = formatListing().getBytes(StandardCharsets.UTF_8);
        exchange.sendResponseHeaders(200, listing.length);
        exchange.getResponseBody().write(listing);
      } else {
        int statusCode = applyWrite(exchange);
        if (statusCode != NO_RESPONSE) {
          exchange.sendResponseHeaders(statusCode, -1);
        }
      }
    }
  }

  private String formatListing() {
    return keys.stream()
        .map(key -> "<Contents><Key>" + key + "</Key><Size>1</Size></Contents>")
        .collect(Collectors.joining("", "<ListBucketResult>", "</ListBucketResult>"));
  }

  /** Returns the status code. Like SeaweedFS, it removes the empty segments of a key. */
  private int applyWrite(HttpExchange exchange) {
    String key =
        exchange.getRequestURI().getPath().substring(BUCKET_PATH.length()).replace("//", "/");
    if (!failureCodes.isEmpty()) {
      return failureCodes.remove();
    }
    if (exchange.getRequestMethod().equals("DELETE")) {
      keys.remove(key);
      return 204;
    }
    if (requiresChecksum && !exchange.getRequestHeaders().containsKey("Content-MD5")) {
      return 400;
    }
    return keys.add(key) || ignoresCondition ? 200 : 412;
  }
}
