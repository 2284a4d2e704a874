package io.intervalkv.backup;

import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.SdkPlugin;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.core.sync.ResponseTransformer;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.BinaryUtils;
import software.amazon.awssdk.utils.Md5Utils;

/** Stores objects under one prefix of a bucket in S3-compatible storage. */
final class S3Store implements ObjectStore {
  static final String URL_PREFIX = "s3://";

  private static final Pattern URL_PATTERN =
      Pattern.compile("s3://(?<bucket>[\\w.-]+)(?:/(?<prefix>[^?]*?)/?)?(?:\\?(?<query>.*))?");

  /** The completion of another process deletes all work objects, and so can disturb one probe. */
  private static final int MAX_PROBE_COUNT = 3;

  private static final SdkPlugin NO_RETRY_PLUGIN =
      client ->
          client.overrideConfiguration(
              configuration -> configuration.retryStrategy(AwsRetryStrategy.doNotRetry()));

  private final S3Client client;
  private final S3Requests requests;
  private final String bucket;
  private final String prefix;
  private boolean isServerChecked;

  private S3Store(S3Client client, S3Requests requests, String bucket, String prefix) {
    this.client = client;
    this.requests = requests;
    this.bucket = bucket;
    this.prefix = prefix;
  }

  /**
   * The credentials, and by default the region and the endpoint, are those of the AWS SDK.
   *
   * @param url {@code s3://BUCKET/PREFIX}, optionally with {@code ?endpoint=URL&region=NAME}
   */
  static S3Store openBucket(String url, S3Requests requests) {
    Matcher matcher = URL_PATTERN.matcher(url);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("expected a URL of the form s3://BUCKET/PREFIX");
    }
    Map<String, String> parameters = parseParameters(matcher.group("query"));
    // Many compatible servers reject the SDK's optional checksums. Each block has its own.
    S3ClientBuilder builder =
        S3Client.builder()
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
    String endpoint = parameters.get("endpoint");
    if (endpoint != null) {
      if (!endpoint.matches("https?://[^/]+.*")) {
        throw new IllegalArgumentException(
            "expected an http or https endpoint, but got " + endpoint);
      }
      builder.endpointOverride(URI.create(endpoint)).forcePathStyle(true).region(Region.US_EAST_1);
    }
    String region = parameters.get("region");
    if (region != null) {
      builder.region(Region.of(region));
    }
    String prefix = Objects.requireNonNullElse(matcher.group("prefix"), "");
    try {
      return new S3Store(
          builder.build(), requests, matcher.group("bucket"), prefix.isEmpty() ? "" : prefix + "/");
    } catch (SdkException exception) {
      throw new TransferException(
          "cannot open %s: %s".formatted(url, exception.getMessage()), exception);
    }
  }

  private static Map<String, String> parseParameters(@Nullable String query) {
    Map<String, String> parameters = new HashMap<>();
    for (String parameter : query == null ? new String[0] : query.split("&", -1)) {
      String[] parts = parameter.split("=", 2);
      if (parts.length != 2
          || parts[1].isBlank()
          || !Set.of("endpoint", "region").contains(parts[0])) {
        // The value could be a secret.
        throw new IllegalArgumentException(
            "expected endpoint=URL or region=NAME in the s3:// URL, but got \"%s\""
                .formatted(parts[0]));
      }
      parameters.put(parts[0], parts[1]);
    }
    return parameters;
  }

  @Override
  public String getLocation() {
    return describeObject("").replaceFirst("/$", "");
  }

  @Override
  public String describeObject(String name) {
    return URL_PREFIX + bucket + "/" + prefix + name;
  }

  @Override
  public Map<String, Long> listObjects() throws IOException {
    return listObjects("");
  }

  private Map<String, Long> listObjects(String namePrefix) throws IOException {
    return requests.sendRequest(
        "list " + describeObject(namePrefix),
        reportProgress -> {
          Map<String, Long> sizesByName = new HashMap<>();
          for (S3Object object :
              client
                  .listObjectsV2Paginator(
                      request -> request.bucket(bucket).prefix(prefix + namePrefix))
                  .contents()) {
            reportProgress.run();
            // Consoles and some servers store a directory as an empty object.
            if (!object.key().endsWith("/") && object.key().startsWith(prefix)) {
              sizesByName.put(object.key().substring(prefix.length()), object.size());
            }
          }
          return sizesByName;
        });
  }

  @Override
  public OptionalLong findSize(String name) throws IOException {
    return requests.sendRequest(
        "read " + describeObject(name),
        _ -> {
          try {
            return OptionalLong.of(
                client
                    .headObject(request -> request.bucket(bucket).key(prefix + name))
                    .contentLength());
          } catch (NoSuchKeyException _) {
            return OptionalLong.empty();
          }
        });
  }

  @Override
  public byte[] readRange(String name, long offset, int length) throws IOException {
    if (length == 0) {
      return new byte[0];
    }
    String range = "bytes=" + offset + "-" + (offset + length - 1);
    return requests.sendRequest(
        "read " + describeObject(name),
        reportProgress ->
            client.getObject(
                request -> request.bucket(bucket).key(prefix + name).range(range),
                (response, body) ->
                    ResponseTransformer.<GetObjectResponse>toBytes()
                        .transform(
                            response,
                            AbortableInputStream.create(
                                new ProgressStream(body, reportProgress), body))
                        .asByteArrayUnsafe()));
  }

  @Override
  public boolean createObject(String name, byte[] content, int length) throws IOException {
    checkServer();
    return putObject(name, content, length);
  }

  @Override
  public boolean createObjectOnce(String name, byte[] content) throws IOException {
    checkServer();
    AtomicInteger requestCount = new AtomicInteger();
    boolean isCreated =
        putObject(
            name,
            content,
            content.length,
            configuration -> {
              requestCount.incrementAndGet();
              configuration.addPlugin(NO_RETRY_PLUGIN);
            });
    return isCreated && requestCount.get() == 1;
  }

  /** Before the first write, checks what the atomicity of a backup requires of the server. */
  private synchronized void checkServer() throws IOException {
    for (int probeCount = 1; !isServerChecked; probeCount++) {
      String name = WORK_PREFIX + "probe-" + UUID.randomUUID();
      var _ = putObject(name, new byte[1], 1);
      boolean isReplaced = putObject(name, new byte[1], 1);
      boolean isListed = listObjects(name).containsKey(name);
      deleteObject(name);
      isServerChecked = !isReplaced && isListed;
      if (!isServerChecked && probeCount == MAX_PROBE_COUNT) {
        throw new TransferException(
            "%s cannot hold a backup: its server %s"
                .formatted(
                    getLocation(),
                    isReplaced
                        ? "ignores If-None-Match, and so replaces existing objects"
                        : "does not list a new object; use a prefix without //, /./ and /../"));
      }
    }
  }

  private boolean putObject(String name, byte[] content, int length) throws IOException {
    return putObject(name, content, length, _ -> {});
  }

  /**
   * @param configurer runs before each call of the SDK
   */
  private boolean putObject(
      String name,
      byte[] content,
      int length,
      Consumer<AwsRequestOverrideConfiguration.Builder> configurer)
      throws IOException {
    // A bucket with a default Object Lock retention requires a checksum. All servers accept this
    // one.
    String md5 =
        BinaryUtils.toBase64(Md5Utils.computeMD5Hash(new ByteArrayInputStream(content, 0, length)));
    return requests.sendRequest(
        "write " + describeObject(name),
        reportProgress -> {
          try {
            client.putObject(
                request ->
                    request
                        .bucket(bucket)
                        .key(prefix + name)
                        .ifNoneMatch("*")
                        .contentMD5(md5)
                        .overrideConfiguration(configurer),
                RequestBody.fromContentProvider(
                    () ->
                        new ProgressStream(
                            new ByteArrayInputStream(content, 0, length), reportProgress),
                    length,
                    "application/octet-stream"));
            return true;
          } catch (S3Exception exception) {
            if (exception.statusCode() == HttpURLConnection.HTTP_PRECON_FAILED) {
              return false;
            }
            throw exception;
          }
        });
  }

  @Override
  public void deleteObject(String name) throws IOException {
    var _ =
        requests.sendRequest(
            "delete " + describeObject(name),
            _ -> client.deleteObject(request -> request.bucket(bucket).key(prefix + name)));
  }

  @Override
  public void close() {
    client.close();
  }

  private static final class ProgressStream extends FilterInputStream {
    private final Runnable progressHandler;

    ProgressStream(InputStream source, Runnable progressHandler) {
      super(source);
      this.progressHandler = progressHandler;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      progressHandler.run();
      return super.read(buffer, offset, length);
    }
  }
}
