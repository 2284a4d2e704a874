package io.intervalkv.bench.cluster;

import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The CPUs on which a child process may run.
 *
 * @param text in the syntax of {@code taskset --cpu-list}, such as {@code 0-7,16}; empty for {@link
 *     #INHERITED}
 */
public record CpuList(String text) {
  /** The CPUs of this process. */
  public static final CpuList INHERITED = new CpuList("");

  private static final Pattern RANGE_PATTERN = Pattern.compile("(\\d{1,4})(?:-(\\d{1,4}))?");

  public CpuList {
    if (!text.isEmpty()) {
      parseCpus(text);
    }
  }

  public boolean isInherited() {
    return text.isEmpty();
  }

  public int countCpus() {
    return isInherited()
        ? Runtime.getRuntime().availableProcessors()
        : parseCpus(text).cardinality();
  }

  /** Prefixes the command of {@code builder} with {@code taskset}, which keeps the pid. */
  public ProcessBuilder pinProcess(ProcessBuilder builder) {
    if (!isInherited()) {
      builder.command().addAll(0, List.of("taskset", "--cpu-list", text));
    }
    return builder;
  }

  private static BitSet parseCpus(String text) {
    BitSet cpus = new BitSet();
    for (String range : text.split(",", -1)) {
      Matcher matcher = RANGE_PATTERN.matcher(range);
      if (!matcher.matches()) {
        throw createSyntaxError(text);
      }
      int firstCpu = Integer.parseInt(matcher.group(1));
      int lastCpu = matcher.group(2) == null ? firstCpu : Integer.parseInt(matcher.group(2));
      if (lastCpu < firstCpu) {
        throw createSyntaxError(text);
      }
      cpus.set(firstCpu, lastCpu + 1);
    }
    return cpus;
  }

  private static IllegalArgumentException createSyntaxError(String text) {
    return new IllegalArgumentException(
        "the CPU list is '%s', but must hold numbers and ascending ranges, such as 0-7,16"
            .formatted(text));
  }
}
