import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.protocol.Key;
import java.nio.file.Path;

/** Increments a counter. The arguments are the connect string and, for TLS, a directory. */
public class CountVisits {
  public static void main(String[] arguments) {
    Key key = Key.of("visits");
    DatabaseOptions options = DatabaseOptions.DEFAULT;
    if (arguments.length > 1) {
      options = options.withTlsDirectory(Path.of(arguments[1]));
    }
    try (Database database = Database.connect(arguments[0], options)) {
      long visitCount =
          database.runTransaction(
              transaction -> {
                long newCount = transaction.getCounter(key).orElse(0) + 1;
                transaction.putCounter(key, newCount);
                return newCount;
              });
      System.out.println("visits: " + visitCount);
    }
  }
}
