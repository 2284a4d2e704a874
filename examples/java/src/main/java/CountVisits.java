import io.intervalkv.client.Database;
import io.intervalkv.protocol.Key;

/** Increments a counter. The argument is the connect string. */
public class CountVisits {
  public static void main(String[] arguments) {
    Key key = Key.of("visits");
    try (Database database = Database.connect(arguments[0])) {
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
