package io.intervalkv.cli;

import com.google.gson.JsonObject;
import io.intervalkv.client.Database;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "get", sortOptions = false, description = "Print the value of a key.")
final class GetCommand implements Callable<Integer> {
  @Mixin KeyOptions keyOptions;
  @Mixin ClientOptions clientOptions;

  @Override
  public Integer call() throws IOException {
    Key key = keyOptions.createKey();
    VersionedValue result;
    try (Database database = clientOptions.connect()) {
      result = database.runTransaction(transaction -> transaction.getVersioned(key));
    }
    if (result.value().isEmpty()) {
      return clientOptions.reportAbsentKey(key);
    }
    printValue(result.value().get(), result.writeVersion());
    if (System.out.checkError()) {
      throw new IOException("cannot write the value to stdout");
    }
    return ExitCode.SUCCESS;
  }

  @SuppressWarnings("SystemConsoleNull") // In JDK 25 it is null unless attached to a terminal.
  private void printValue(byte[] value, long writeVersion) {
    if (clientOptions.isJson) {
      JsonObject fields = new JsonObject();
      fields.addProperty("found", true);
      fields.addProperty("value", keyOptions.formatValue(value));
      fields.addProperty("version", writeVersion);
      ClientOptions.printJson(fields);
    } else if (keyOptions.isHex) {
      System.out.println(keyOptions.formatValue(value));
    } else {
      System.out.writeBytes(value);
      // A pipe or a file receives the exact bytes. On a terminal the prompt needs its own line.
      if (System.console() != null) {
        System.out.println();
      }
    }
  }
}
