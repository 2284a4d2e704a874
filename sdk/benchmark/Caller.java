import io.intervalkv.client.Database;
import io.intervalkv.protocol.Key;

/** Runs the cases of run.py on the blocking Java client. Argument: CONNECT_STRING. */
void main(String[] arguments) {
  Scanner input = new Scanner(System.in);
  try (Database database = Database.connect(arguments[0])) {
    while (input.hasNextInt()) {
      int keyCount = input.nextInt();
      byte[] value = new byte[input.nextInt()];
      new Random().nextBytes(value);
      int concurrency = input.nextInt();
      long deadline = System.currentTimeMillis() + 1000L * input.nextInt();
      LongAdder count = new LongAdder();
      try (ExecutorService executor = Executors.newFixedThreadPool(concurrency)) {
        for (int index = 0; index < concurrency; index++) {
          executor.execute(
              () -> {
                for (; System.currentTimeMillis() < deadline; count.increment()) {
                  bookKeys(database, keyCount, value);
                }
              });
        }
      }
      System.out.println(count);
    }
  }
}

void bookKeys(Database database, int keyCount, byte[] value) {
  database.runTransaction(
      transaction -> {
        List<Key> keys =
            ThreadLocalRandom.current()
                .ints(keyCount, 0, keyCount > 1 ? 1_000_000 : 16)
                .mapToObj(index -> Key.of(value.length + "/" + index))
                .toList();
        transaction.getAllForUpdate(keys);
        keys.forEach(key -> transaction.put(key, value));
        return null;
      });
}
