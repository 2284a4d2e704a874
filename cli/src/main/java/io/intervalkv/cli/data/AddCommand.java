package io.intervalkv.cli.data;

import io.intervalkv.cli.ClientOptions;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.client.CounterException;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "add", sortOptions = false, description = "Add to a counter, within bounds.")
public final class AddCommand implements Callable<Integer> {
  @Mixin KeyOptions keyOptions;

  @Parameters(index = "1", paramLabel = "DELTA", description = "A 64-bit integer; may be negative.")
  long delta;

  @Option(names = "--min", paramLabel = "N", description = "The lowest permitted result.")
  long minValue = Long.MIN_VALUE;

  @Option(names = "--max", paramLabel = "N", description = "The highest permitted result.")
  long maxValue = Long.MAX_VALUE;

  @Mixin ClientOptions clientOptions;

  @Override
  public Integer call() {
    Key key = keyOptions.createKey();
    if (minValue > maxValue) {
      throw new IllegalArgumentException("--min " + minValue + " exceeds --max " + maxValue);
    }
    try {
      Commits.commitWrites(
          clientOptions, transaction -> transaction.add(key, delta, minValue, maxValue));
      return ExitCode.SUCCESS;
    } catch (CounterException exception) {
      if (exception.getReason() == AbortReason.COUNTER_ABSENT) {
        return KeyOptions.reportAbsentKey(clientOptions, key);
      }
      throw exception;
    }
  }
}
