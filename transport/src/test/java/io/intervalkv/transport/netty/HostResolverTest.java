package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostResolverTest {
  private static final NodeAddress ADDRESS = new NodeAddress("db1.test", 1);
  private static final String UNRESOLVED = "unresolved";

  private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
  private final BlockingQueue<NodeAddress> queries = new LinkedBlockingQueue<>();

  /** The lookup of any other name blocks until the end of the test. */
  private final Map<String, List<String>> records = new ConcurrentHashMap<>();

  private final CompletableFuture<List<String>> blockedResult = new CompletableFuture<>();
  private final NettyEventLoop loop = new NettyEventLoop("test", true, fatalErrors::add);
  private final HostResolver resolver = new HostResolver(loop, this::lookUpHost, queries::add);

  @AfterEach
  void stopLoop() {
    blockedResult.complete(List.of());
    loop.close();
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void triesEachAddressOfANameAndThenTheReportedOne() throws Exception {
    records.put(ADDRESS.host(), List.of("127.0.0.1", "127.0.0.2"));
    assertThat(resolveAddress(ADDRESS).get()).isEqualTo("127.0.0.1");
    loop.execute(() -> resolver.addReportedAddress(ADDRESS, "127.0.0.3"));

    for (String expected : List.of("127.0.0.1", "127.0.0.2", "127.0.0.3", "127.0.0.1")) {
      assertThat(resolveAddress(ADDRESS).get()).isEqualTo(expected);
      assertThat(resolveAddress(ADDRESS).get()).as("without a failure").isEqualTo(expected);
      loop.execute(
          () ->
              resolver.reportFailure(
                  ADDRESS, NetUtil.createInetAddressFromIpAddressString(expected)));
    }
    assertThat(queries.take()).isEqualTo(ADDRESS);
  }

  @Test
  void reportsTheIpAddressOfAHostNameToTheUserOfALoop() throws Exception {
    CompletableFuture<String> ipAddress = new CompletableFuture<>();

    loop.execute(() -> loop.resolveHost(new NodeAddress("localhost", 1), ipAddress::complete));

    assertThat(ipAddress.get()).isEqualTo(InetAddress.getByName("localhost").getHostAddress());
  }

  @Test
  void usesTheLastResultWhileLookupsFailOrBlock() throws Exception {
    records.put(ADDRESS.host(), List.of());
    assertThat(resolveAddress(ADDRESS).get()).isEqualTo(UNRESOLVED);
    records.put(ADDRESS.host(), List.of("127.0.0.1"));
    assertThat(resolveAddress(ADDRESS).get()).isEqualTo("127.0.0.1");

    records.put(ADDRESS.host(), List.of());
    assertThat(resolveAddress(ADDRESS).get()).isEqualTo("127.0.0.1");
    records.remove(ADDRESS.host());
    assertThat(resolveAddress(ADDRESS).get()).isEqualTo("127.0.0.1");
  }

  @Test
  void resolvesANameWhileOtherLookupsBlock() throws Exception {
    for (int index = 0; index < 20; index++) {
      assertThat(resolveAddress(new NodeAddress("blocked" + index + ".test", 1))).isNotDone();
    }
    records.put(ADDRESS.host(), List.of("127.0.0.1"));
    assertThat(resolveAddress(ADDRESS).get()).isEqualTo("127.0.0.1");
  }

  private CompletableFuture<String> resolveAddress(NodeAddress address) {
    CompletableFuture<String> result = new CompletableFuture<>();
    loop.execute(
        () ->
            resolver.resolveAddress(
                address,
                selected ->
                    result.complete(selected.map(InetAddress::getHostAddress).orElse(UNRESOLVED))));
    return result;
  }

  private InetAddress[] lookUpHost(String host) throws UnknownHostException {
    List<String> addresses = records.containsKey(host) ? records.get(host) : blockedResult.join();
    if (addresses.isEmpty()) {
      throw new UnknownHostException(host);
    }
    return addresses.stream()
        .map(NetUtil::createInetAddressFromIpAddressString)
        .toArray(InetAddress[]::new);
  }
}
