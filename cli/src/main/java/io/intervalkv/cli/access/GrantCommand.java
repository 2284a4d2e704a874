package io.intervalkv.cli.access;

import io.intervalkv.protocol.access.AccessLevel;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "grant",
    sortOptions = false,
    customSynopsis = "intervalkv grant NAME (NAMESPACE | --all-namespaces) read|write [OPTIONS]",
    description =
        "Let a certificate read or write a namespace. Its first grant ends all its other access.")
public final class GrantCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "NAME", description = "The name in the certificate.")
  String name;

  @Parameters(
      index = "1..2",
      arity = "1..2",
      paramLabel = "NAMESPACE read|write",
      hideParamSyntax = true,
      description = "The namespace and the level. write includes read.")
  List<String> arguments;

  @Mixin AccessOptions options;

  @Override
  public Integer call() throws InterruptedException {
    AccessLevel level =
        switch (arguments.getLast()) {
          case "read" -> AccessLevel.READ;
          case "write" -> AccessLevel.WRITE;
          default ->
              throw new IllegalArgumentException(
                  "the last argument is \"%s\"; expected read or write"
                      .formatted(arguments.getLast()));
        };
    String namespace = options.selectNamespace(arguments.size() > 1 ? arguments.getFirst() : null);
    return options.applyChange(
        name, administration -> administration.setGrant(name, namespace, level));
  }
}
