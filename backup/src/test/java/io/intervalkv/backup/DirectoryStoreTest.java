package io.intervalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;

class DirectoryStoreTest extends StoreContract {
  @Override
  ObjectStore openStore() {
    return new DirectoryStore(directory.resolve("backup"));
  }

  @Test
  void syncsTheContentOfAnObjectAndThenItsDirectory() throws IOException {
    Path recordingFile = directory.resolve("syncs.jfr");
    try (ObjectStore store = openStore();
        Recording recording = new Recording()) {
      store.createObject("first", new byte[1]);
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      store.createObject("second", new byte[1]);
      recording.dump(recordingFile);

      assertThat(
              RecordingFile.readAllEvents(recordingFile).stream()
                  .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                  .map(event -> event.getString("path"))
                  .filter(path -> path != null && path.startsWith(store.getLocation())))
          .satisfiesExactly(
              path -> assertThat(path).contains("/incomplete/temporary-"),
              path -> assertThat(path).isEqualTo(store.getLocation()));
    }
  }
}
