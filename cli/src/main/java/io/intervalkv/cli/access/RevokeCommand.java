package io.intervalkv.cli.access;

import io.intervalkv.protocol.access.AccessLevel;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "revoke",
    sortOptions = false,
    description = "Remove a grant, or refuse all certificates with a name.")
public final class RevokeCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "NAME", description = "The name in the certificate.")
  String name;

  @Parameters(index = "1", arity = "0..1", paramLabel = "NAMESPACE", description = "Namespace.")
  @Nullable String namespace;

  @Option(
      names = "--certificate",
      description = "Refuse every certificate with this name, except a node's.")
  boolean isCertificate;

  @Option(names = "--undo", description = "With --certificate: accept them again.")
  boolean isUndo;

  @Mixin AccessOptions options;

  @Override
  public Integer call() throws InterruptedException {
    if (isCertificate ? namespace != null || options.isAllNamespaces : isUndo) {
      throw new IllegalArgumentException(
          "--certificate excludes a namespace, and --undo requires --certificate");
    }
    if (isCertificate) {
      return options.applyChange(name, administration -> administration.setRevoked(name, !isUndo));
    }
    String selected = options.selectNamespace(namespace);
    return options.applyChange(
        name, administration -> administration.setGrant(name, selected, AccessLevel.NONE));
  }
}
