package io.intervalkv.cli.access;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import io.intervalkv.cli.ClientOptions;
import io.intervalkv.client.Database;
import io.intervalkv.protocol.FeedNamespaces;
import io.intervalkv.protocol.PrintableText;
import io.intervalkv.protocol.access.AccessList;
import java.nio.charset.StandardCharsets;
import java.util.StringJoiner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "grants",
    sortOptions = false,
    description = "List the grants and the revoked names.")
public final class GrantsCommand implements Runnable {
  @Mixin ClientOptions clientOptions;

  @Override
  public void run() {
    try (Database database = clientOptions.connect()) {
      database
          .getClusterMap()
          .getAccessList()
          .entriesByName()
          .forEach((name, entry) -> printEntry(name, entry, clientOptions.isJson));
    }
  }

  static void printEntry(String name, AccessList.Entry entry, boolean isJson) {
    if (isJson) {
      JsonArray grants = new JsonArray();
      entry
          .levelsByNamespace()
          .forEach(
              (namespace, level) -> {
                JsonObject grant = new JsonObject();
                grant.addProperty("namespace", namespace);
                grant.addProperty("level", level.toString());
                grants.add(grant);
              });
      JsonObject fields = new JsonObject();
      fields.addProperty("name", name);
      fields.addProperty("revoked", entry.isRevoked());
      fields.add("grants", grants);
      ClientOptions.printJson(fields);
      return;
    }
    StringJoiner grants = new StringJoiner(", ", "may ", "").setEmptyValue("has no access");
    entry
        .levelsByNamespace()
        .forEach(
            (namespace, level) ->
                grants.add(level + " " + FeedNamespaces.describeNamespace(namespace)));
    System.out.println(
        PrintableText.quoteBytes(name.getBytes(StandardCharsets.UTF_8))
            + " "
            + (entry.isRevoked() ? "is revoked" : grants));
  }
}
