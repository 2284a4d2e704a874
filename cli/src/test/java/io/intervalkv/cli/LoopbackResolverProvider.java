package io.intervalkv.cli;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Resolves {@code nodeN.loopback.test} to a loopback address that depends on the process id. Stored
 * clusters have fixed ports, and concurrent test runs would otherwise compete for them.
 */
public final class LoopbackResolverProvider extends InetAddressResolverProvider {
  private static final Pattern HOST_PATTERN = Pattern.compile("node(\\d)\\.loopback\\.test");

  @Override
  public InetAddressResolver get(Configuration configuration) {
    InetAddressResolver builtinResolver = configuration.builtinResolver();
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        Matcher matcher = HOST_PATTERN.matcher(host);
        if (!matcher.matches()) {
          return builtinResolver.lookupByName(host, policy);
        }
        long pid = ProcessHandle.current().pid();
        byte lastByte = (byte) (100 + Integer.parseInt(matcher.group(1)));
        return Stream.of(
            InetAddress.getByAddress(
                host, new byte[] {127, (byte) (pid >> 8), (byte) pid, lastByte}));
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        return builtinResolver.lookupByAddress(address);
      }
    };
  }

  @Override
  public String name() {
    return "loopback.test";
  }
}
