package io.intervalkv.cli.feed;

import io.intervalkv.cli.data.KeyOptions;
import io.intervalkv.protocol.FeedNamespaces;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that name a change feed. */
final class FeedOptions {
  @Parameters(index = "0", arity = "0..1", paramLabel = "NAMESPACE", description = "Namespace.")
  @Nullable String namespace;

  @Option(
      names = "--all-namespaces",
      description = "The one feed of every namespace, reserved ones included.")
  boolean isAllNamespaces;

  String getNamespace() {
    if (isAllNamespaces == (namespace != null) || "".equals(namespace)) {
      throw new IllegalArgumentException("give either a non-empty NAMESPACE or --all-namespaces");
    }
    String name =
        namespace == null ? FeedNamespaces.ALL : KeyOptions.checkDecoded("NAMESPACE", namespace);
    FeedNamespaces.checkNamespace(name);
    return name;
  }
}
