package io.intervalkv.storage.engine.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.TableFileCreationBriefInfo;

class ProcessExitTest {
  private static final int EXIT_CODE = 7;

  @ParameterizedTest
  @ValueSource(strings = {"halt", "exit"})
  void exitsWhileABackgroundThreadIsInAListener(String method, @TempDir Path directory)
      throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                directory.resolve("database").toString(),
                method)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output").toFile())
            .start();
    try {
      assertThat(process.waitFor(1, TimeUnit.MINUTES)).as("the process has exited").isTrue();
      assertThat(process.exitValue()).isEqualTo(EXIT_CODE);
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  public static void main(String[] arguments) throws RocksDBException {
    NativeLibrary.loadLibrary();
    CompletableFuture<Boolean> listenerStart = new CompletableFuture<>();
    AbstractEventListener listener =
        new AbstractEventListener() {
          @Override
          public void onTableFileCreationStarted(TableFileCreationBriefInfo table) {
            listenerStart.complete(true);
            new CompletableFuture<Boolean>().join();
          }
        };
    Options options = new Options().setCreateIfMissing(true).setListeners(List.of(listener));
    RocksDB database = RocksDB.open(options, arguments[0]);
    database.put(new byte[1], new byte[1]);
    database.flush(new FlushOptions().setWaitForFlush(false));
    listenerStart.join();
    if (arguments[1].equals("halt")) {
      Runtime.getRuntime().halt(EXIT_CODE);
    }
    System.exit(EXIT_CODE);
  }
}
