package io.intervalkv.cli.data;

import com.google.gson.JsonObject;
import io.intervalkv.cli.ClientOptions;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.client.Database;
import io.intervalkv.client.Value;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "get", sortOptions = false, description = "Print the value of a key.")
public final class GetCommand implements Callable<Integer> {
  @Mixin KeyOptions keyOptions;
  @Mixin ClientOptions clientOptions;

  @Override
  public Integer call() throws IOException {
    Key key = keyOptions.createKey();
    VersionedValue result;
    try (Database database = clientOptions.connect()) {
      result = database.runTransaction(transaction -> transaction.getVersioned(key));
    }
    Value value = result.typedValue();
    if (value == null) {
      return KeyOptions.reportAbsentKey(clientOptions, key);
    }
    printValue(value, result);
    if (System.out.checkError()) {
      throw new IOException("cannot write the value to stdout");
    }
    return ExitCode.SUCCESS;
  }

  @SuppressWarnings("SystemConsoleNull") // In JDK 25 it is null unless attached to a terminal.
  private void printValue(Value value, VersionedValue row) {
    if (clientOptions.isJson) {
      JsonObject fields = new JsonObject();
      fields.addProperty("found", true);
      fields.add("value", keyOptions.createJsonValue(value));
      fields.addProperty("version", row.writeVersion());
      if (row.expiryTime() != null) {
        fields.addProperty("expiry_time", row.expiryTime().toString());
      }
      ClientOptions.printJson(fields);
    } else if (value instanceof Value.Bytes(byte[] bytes) && !keyOptions.isHex) {
      System.out.writeBytes(bytes);
      // A pipe or a file receives the exact bytes. On a terminal the prompt needs its own line.
      if (System.console() != null) {
        System.out.println();
      }
    } else {
      System.out.println(keyOptions.createJsonValue(value).getAsString());
    }
  }
}
