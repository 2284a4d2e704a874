package io.intervalkv.bench.operations;

import io.intervalkv.protocol.Key;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** One process of {@code bin/intervalkv} for each call, timed from its start to its exit. */
record CommandLineInterface(Path launcher, String connectString) implements CallInterface {
  @Override
  public String getName() {
    return "command-line";
  }

  @Override
  public boolean supportsOperation(Operation operation) {
    return operation != Operation.MULTI_GET && operation != Operation.SNAPSHOT_READ;
  }

  @Override
  public Call runCall(Operation operation, Fixture fixture)
      throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(launcher.toString()).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.command().addAll(createArguments(operation, fixture));
    builder.command().add("--connect=" + connectString);
    long startNanos = System.nanoTime();
    Process process = builder.start();
    try (OutputStream input = process.getOutputStream()) {
      if (operation == Operation.PUT) {
        input.write(fixture.value);
      }
    }
    byte[] output = process.getInputStream().readAllBytes();
    if (process.waitFor() != 0) {
      throw new IOException(
          "%s exited with code %d".formatted(builder.command(), process.exitValue()));
    }
    return new Call(System.nanoTime() - startNanos, checkOutput(operation, fixture, output));
  }

  private static List<String> createArguments(Operation operation, Fixture fixture) {
    String namespace = "--namespace=" + Fixture.NAMESPACE;
    return switch (operation) {
      case GET -> List.of("get", formatKey(fixture.pointKeys.getFirst()), namespace);
      case PUT -> List.of("put", formatKey(fixture.putKey), namespace, "--value-file=-");
      case ADD -> List.of("add", formatKey(fixture.counterKey), "1", namespace);
      case SCAN -> List.of("scan", formatKey(fixture.scanPartition), namespace);
      case OUTCOME -> List.of("outcome", fixture.committedId.toString());
      case MULTI_GET, SNAPSHOT_READ ->
          throw new IllegalArgumentException("no command runs operation=" + operation);
    };
  }

  private static boolean checkOutput(Operation operation, Fixture fixture, byte[] output) {
    String text = new String(output, StandardCharsets.UTF_8);
    return switch (operation) {
      case GET -> fixture.checkValue(Optional.of(output)).getAsBoolean();
      case SCAN ->
          fixture
              .checkRows(
                  text.lines()
                      .map(line -> line.substring(line.indexOf('\t') + 1))
                      .map(value -> Optional.of(value.getBytes(StandardCharsets.UTF_8)))
                      .toList())
              .getAsBoolean();
      default -> text.startsWith("COMMITTED");
    };
  }

  private static String formatKey(Key key) {
    return new String(key.getPartition(), StandardCharsets.UTF_8);
  }
}
