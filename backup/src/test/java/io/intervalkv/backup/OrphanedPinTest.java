package io.intervalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.Database;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The pin of a backup that was killed before its first checkpoint. */
class OrphanedPinTest extends ClusterFixture {
  @Test
  void releasesThePinWhenTheBackupIsAbandoned() throws Exception {
    Path backup = createKilledBackup();

    try (ObjectStore store = new DirectoryStore(backup)) {
      Backup.abandonBackup(cluster::connect, store, _ -> {});
    }

    assertThat(database.getAdministration().getClusterStatus().pins()).isEmpty();
    assertThat(backup.resolve("incomplete")).doesNotExist();
  }

  @Test
  void releasesThePinWhenTheBackupIsRepeated() throws Exception {
    Backup.createBackup(database, new DirectoryStore(createKilledBackup()), TIMEOUT, RESUMING);

    assertThat(database.getAdministration().getClusterStatus().pins()).isEmpty();
  }

  /** A backup logs an incomplete import between its pin and its first checkpoint. */
  private Path createKilledBackup() {
    database.runTransaction(
        transaction -> ImportJobs.startJob(transaction, WriteJob.createImport(directory, "id")));
    Path original = directory.resolve("original");
    Path copy = directory.resolve("copy");
    Database session = cluster.connect();
    TransferSettings settings =
        new TransferSettings(
            1,
            1e9,
            1e9,
            false,
            TIMEOUT,
            _ -> {
              session.close();
              assertThatCode(() -> copyFiles(original, copy)).doesNotThrowAnyException();
              throw new IllegalStateException("killed");
            });
    assertThatThrownBy(
            () -> Backup.createBackup(session, new DirectoryStore(original), TIMEOUT, settings))
        .isInstanceOf(IllegalStateException.class);
    assertThat(database.getAdministration().getClusterStatus().pins()).isNotEmpty();
    return copy;
  }

  private static void copyFiles(Path source, Path target) throws Exception {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
