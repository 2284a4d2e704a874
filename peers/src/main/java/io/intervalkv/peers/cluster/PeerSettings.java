package io.intervalkv.peers.cluster;

import io.intervalkv.bench.cluster.CpuList;
import io.intervalkv.protocol.ArgumentChecks;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * How to start a peer. Error messages name the flags.
 *
 * @param overrides the values of {@code --set}
 */
public record PeerSettings(
    Path binaryDirectory,
    CpuList serverCpus,
    int clientProcessCount,
    Map<String, String> overrides) {
  private static final int MAX_COUNT = 10_000;

  public PeerSettings {
    ArgumentChecks.checkMinimum("--client-processes", clientProcessCount, 1);
  }

  /** Returns the absolute path of a file that {@link #binaryDirectory} must contain. */
  public String findBinary(String name) {
    Path file = binaryDirectory.resolve(name).toAbsolutePath();
    if (!Files.isRegularFile(file)) {
      throw new IllegalArgumentException(
          "--binaries is %s, which has no file %s".formatted(binaryDirectory, name));
    }
    return file.toString();
  }

  /** Returns the {@code defaults.properties} of an adapter's package, with the overrides. */
  public SortedMap<String, String> mergeDefaults(Class<?> adapterClass) throws IOException {
    Properties defaults = new Properties();
    try (InputStream input = adapterClass.getResourceAsStream("defaults.properties")) {
      defaults.load(input);
    }
    SortedMap<String, String> values = new TreeMap<>();
    defaults.stringPropertyNames().forEach(name -> values.put(name, defaults.getProperty(name)));
    values.putAll(overrides);
    return values;
  }

  /** Removes the setting {@code name} from {@code values}, and returns whether it is on. */
  public static boolean removeSwitch(Map<String, String> values, String name) {
    String text = String.valueOf(values.remove(name));
    if (!text.equals("on") && !text.equals("off")) {
      throw new IllegalArgumentException(
          "--set %s is '%s', but must be on or off".formatted(name, text));
    }
    return text.equals("on");
  }

  /** Removes a count for all client processes from {@code values}, and returns the share of one. */
  public int removeClientShare(Map<String, String> values, String name) {
    return Math.ceilDiv(removeCount(values, name, 1), clientProcessCount);
  }

  /** Removes the setting {@code name} from {@code values}, and returns it as a number. */
  public static int removeCount(Map<String, String> values, String name, int minCount) {
    String text = String.valueOf(values.remove(name));
    int count = text.matches("\\d{1,9}") ? Integer.parseInt(text) : -1;
    if (count < minCount || count > MAX_COUNT) {
      throw new IllegalArgumentException(
          "--set %s is '%s', but must be from %d to %d".formatted(name, text, minCount, MAX_COUNT));
    }
    return count;
  }
}
