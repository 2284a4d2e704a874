package io.intervalkv.transport;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** Parameters of the experiments in journal/full-scale.md, reloaded from a file during a run. */
public final class Experiment {
  public static volatile long writeMicros = 70;
  public static volatile long maxPassMicros = 6000;
  public static volatile long pollMicros = 1500;
  public static volatile long slowMicros = 12_000;
  public static volatile long slowRatio = 4;
  public static volatile long requestMicros = 25;
  public static volatile long roundTripDivisor = 4;

  static {
    String file = System.getProperty("intervalkv.experiment");
    if (file != null) {
      Thread thread = new Thread(() -> pollFile(Path.of(file)));
      thread.setDaemon(true);
      thread.start();
    }
  }

  private Experiment() {}

  private static void pollFile(Path file) {
    while (true) {
      Properties values = new Properties();
      try (Reader reader = Files.newBufferedReader(file)) {
        values.load(reader);
        writeMicros = Long.parseLong(values.getProperty("write", "70"));
        maxPassMicros = Long.parseLong(values.getProperty("pass", "6000"));
        pollMicros = Long.parseLong(values.getProperty("poll", "1500"));
        slowMicros = Long.parseLong(values.getProperty("slow", "12000"));
        slowRatio = Long.parseLong(values.getProperty("ratio", "4"));
        requestMicros = Long.parseLong(values.getProperty("request", "25"));
        roundTripDivisor = Long.parseLong(values.getProperty("divisor", "4"));
        Thread.sleep(250);
      } catch (IOException | InterruptedException exception) {
        throw new IllegalStateException(exception);
      }
    }
  }
}
