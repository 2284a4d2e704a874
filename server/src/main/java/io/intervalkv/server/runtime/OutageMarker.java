package io.intervalkv.server.runtime;

import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.file.StorageIoException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An empty file that exists while a shard has no majority without this node. The next start then
 * omits its warm-up. It is only a hint, so a failure to write it is no error.
 */
public final class OutageMarker {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutageMarker.class);
  private static final String FILE_NAME = "outage";

  private final Supplier<StorageDirectory> directoryOpener;
  private @Nullable Boolean lastValue;

  OutageMarker(Supplier<StorageDirectory> directoryOpener) {
    this.directoryOpener = directoryOpener;
  }

  public static boolean isPresent(Path dataDirectory) {
    return Files.exists(dataDirectory.resolve(FILE_NAME));
  }

  void setPresent(boolean isPresent) {
    if (lastValue != null && lastValue == isPresent) {
      return;
    }
    lastValue = isPresent;
    try {
      StorageDirectory directory = directoryOpener.get();
      if (directory.listFiles().contains(FILE_NAME) == isPresent) {
        return;
      }
      if (isPresent) {
        directory.createFile(FILE_NAME).close();
      } else {
        directory.deleteFile(FILE_NAME);
      }
      directory.syncDirectory();
    } catch (StorageIoException exception) {
      LOGGER.warn("Cannot update the file '{}': {}", FILE_NAME, exception.getMessage());
    }
  }
}
