package io.intervalkv.cli.data;

import io.intervalkv.cli.ClientOptions;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.protocol.Key;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "delete", sortOptions = false, description = "Delete a key.")
public final class DeleteCommand implements Callable<Integer> {
  @Mixin KeyOptions keyOptions;
  @Mixin ClientOptions clientOptions;

  @Override
  public Integer call() {
    Key key = keyOptions.createKey();
    boolean isDeleted =
        Commits.commitWrites(
            clientOptions,
            transaction -> {
              if (transaction.getVersioned(key).typedValue() != null) {
                transaction.delete(key);
              }
            });
    return isDeleted ? ExitCode.SUCCESS : KeyOptions.reportAbsentKey(clientOptions, key);
  }
}
