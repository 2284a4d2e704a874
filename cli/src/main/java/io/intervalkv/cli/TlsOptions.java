package io.intervalkv.cli;

import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.transport.tls.TlsDirectory;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flag of every command that opens or accepts connections. */
public final class TlsOptions {
  @Option(
      names = "--tls-directory",
      paramLabel = "D",
      description = "Use mutual TLS with ca.crt, tls.crt and tls.key of this directory.")
  @Nullable Path directory;

  /** Returns null without the flag. */
  public @Nullable TlsDirectory openDirectory() {
    return TlsDirectory.openIfPresent(directory);
  }

  /** Returns {@code connectString} with this flag's directory, which overrides its own. */
  public String applyToConnectString(String connectString) {
    return directory == null
        ? connectString
        : ConnectString.parse(connectString)
            .overrideTlsDirectory(directory.toAbsolutePath())
            .toString();
  }

  /** Like {@link #applyToConnectString}, for a command that can start a temporary cluster. */
  public @Nullable String applyIfConnecting(@Nullable String connectString) {
    if (connectString == null && directory != null) {
      throw new IllegalArgumentException("--tls-directory needs --connect");
    }
    return connectString == null ? null : applyToConnectString(connectString);
  }
}
