package io.intervalkv.cli;

import io.intervalkv.protocol.cluster.ServerDefaults;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags that select a running cluster. */
public final class ConnectOptions {
  /** The default address of a node, and so also the default cluster of a client. */
  public static final String DEFAULT_ADDRESS = "127.0.0.1:" + ServerDefaults.PORT;

  @Option(
      names = "--connect",
      paramLabel = "ADDRESSES",
      description =
          "host:port of one or more nodes, separated by commas. Default: ${DEFAULT-VALUE}.")
  String connectString = DEFAULT_ADDRESS;

  @Mixin TlsOptions tlsOptions = new TlsOptions();

  /** Returns the value of {@code --connect}, with the TLS directory. */
  public String getConnectString() {
    return tlsOptions.applyToConnectString(connectString);
  }
}
