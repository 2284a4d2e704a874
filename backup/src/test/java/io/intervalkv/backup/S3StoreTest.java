package io.intervalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.intervalkv.transport.netty.PortAllocator;
import java.io.File;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Runs against SeaweedFS, and is skipped if {@code weed} is not on the PATH. */
class S3StoreTest extends StoreContract {
  private static final String BUCKET = "backups";
  private static final String SECRET_PROPERTY = "aws.secretAccessKey";
  private static final List<String> PORT_FLAGS =
      List.of(
          "s3.port",
          "s3.port.grpc",
          "master.port",
          "master.port.grpc",
          "volume.port",
          "volume.port.grpc",
          "filer.port",
          "filer.port.grpc");

  private static Process server;
  private static String endpoint;

  private final String url =
      "s3://%s/daily/%s/?endpoint=%s".formatted(BUCKET, UUID.randomUUID(), endpoint);

  @BeforeAll
  static void startServer(@TempDir Path serverDirectory) throws Exception {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(path -> Files.isExecutable(Path.of(path, "weed"))));
    // With credentials and a region, the SDK asks no metadata service.
    System.setProperty("aws.accessKeyId", "test");
    System.setProperty(SECRET_PROPERTY, "secret");
    System.setProperty("aws.disableEc2Metadata", "true");
    int firstPort = PortAllocator.allocateRange(PORT_FLAGS.size());
    endpoint = "http://127.0.0.1:" + firstPort;
    ProcessBuilder builder =
        new ProcessBuilder(
            "weed",
            "server",
            "-s3",
            "-dir=" + serverDirectory,
            "-ip=127.0.0.1",
            "-master.peers=none",
            "-master.telemetry=false",
            "-master.volumeSizeLimitMB=256",
            "-volume.max=32",
            "-s3.port.iceberg=0");
    for (int index = 0; index < PORT_FLAGS.size(); index++) {
      builder.command().add("-" + PORT_FLAGS.get(index) + "=" + (firstPort + index));
    }
    builder
        .environment()
        .putAll(Map.of("AWS_ACCESS_KEY_ID", "test", "AWS_SECRET_ACCESS_KEY", "secret"));
    Path logFile = serverDirectory.resolve("server.log");
    server =
        builder
            .directory(serverDirectory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!tryCreateBucket()) {
      assertThat(server.isAlive() && System.nanoTime() < deadlineNanos)
          .as(Files.readString(logFile))
          .isTrue();
      Thread.sleep(100);
    }
  }

  @AfterAll
  static void stopServer() throws InterruptedException {
    if (server != null) {
      server.destroyForcibly().waitFor();
    }
  }

  private static boolean tryCreateBucket() {
    try (S3Client client =
        S3Client.builder()
            .endpointOverride(URI.create(endpoint))
            .forcePathStyle(true)
            .region(Region.US_EAST_1)
            .build()) {
      client.createBucket(request -> request.bucket(BUCKET));
      return true;
    } catch (SdkException _) {
      return false;
    }
  }

  @Override
  ObjectStore openStore() {
    return ObjectStore.openStore(url, STARTING);
  }

  /** The first write probes the server. */
  @Override
  void prepareRaces(ObjectStore store) throws Exception {
    store.createObject("first", new byte[1]);
  }

  @Test
  void namesAnAbsentBucket() {
    try (ObjectStore store =
        ObjectStore.openStore("s3://absent/backup?endpoint=" + endpoint, STARTING)) {
      assertThatThrownBy(() -> Backup.createBackup(database, store, TIMEOUT, STARTING))
          .hasMessageContainingAll("s3://absent/backup", "bucket does not exist");
    }
    assertThat(database.getAdministration().getClusterStatus().pins()).isEmpty();
  }

  @Test
  void refusesAnInvalidUrlWithoutPrintingASecret() {
    for (String invalid :
        List.of(
            "s3://",
            "s3://key:hidden@bucket/a",
            "s3://bucket?secret=hidden",
            "s3://bucket?endpoint=host",
            "s3://bucket?region=",
            "gs://bucket")) {
      assertThatThrownBy(() -> ObjectStore.openStore(invalid, STARTING))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageNotContaining("hidden");
    }
  }
}
