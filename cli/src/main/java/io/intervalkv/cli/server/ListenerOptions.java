package io.intervalkv.cli.server;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that a gateway and a proxy share. */
final class ListenerOptions {
  @Option(
      names = "--plaintext-listener",
      description = "Use TLS only toward the cluster, and accept callers without a certificate.")
  boolean isPlaintext;

  @Option(
      names = "--insecure",
      description = "Allow listening beyond loopback without TLS, and so without authentication.")
  boolean isInsecure;

  @Option(names = "--parent-pid", paramLabel = "PID", description = "Stop when this process exits.")
  @Nullable Long parentPid;
}
