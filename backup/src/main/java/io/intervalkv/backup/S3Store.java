package io.intervalkv.backup;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Stores objects under one prefix of a bucket in S3-compatible storage. */
final class S3Store implements ObjectStore {
  static final String URL_PREFIX = "s3://";

  private static final Pattern URL_PATTERN =
      Pattern.compile("s3://(?<bucket>[\\w.-]+)(?:/(?<prefix>[^?]*?)/?)?(?:\\?(?<query>.*))?");

  private final S3Client client;
  private final String bucket;
  private final String prefix;

  private S3Store(S3Client client, String bucket, String prefix) {
    this.client = client;
    this.bucket = bucket;
    this.prefix = prefix;
  }

  /**
   * The credentials, and by default the region and the endpoint, are those of the AWS SDK.
   *
   * @param url {@code s3://BUCKET/PREFIX}, optionally with {@code ?endpoint=URL&region=NAME}
   */
  static S3Store openBucket(String url) {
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
          builder.build(), matcher.group("bucket"), prefix.isEmpty() ? "" : prefix + "/");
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
    Map<String, Long> sizesByName = new HashMap<>();
    try {
      client
          .listObjectsV2Paginator(request -> request.bucket(bucket).prefix(prefix))
          .contents()
          .stream()
          // Consoles and some servers store a directory as an empty object.
          .filter(object -> !object.key().endsWith("/"))
          .forEach(
              object -> sizesByName.put(object.key().substring(prefix.length()), object.size()));
    } catch (SdkException exception) {
      throw convertException("list", "", exception);
    }
    return sizesByName;
  }

  @Override
  public OptionalLong findSize(String name) throws IOException {
    try {
      return OptionalLong.of(
          client.headObject(request -> request.bucket(bucket).key(prefix + name)).contentLength());
    } catch (NoSuchKeyException _) {
      return OptionalLong.empty();
    } catch (SdkException exception) {
      throw convertException("read", name, exception);
    }
  }

  @Override
  public byte[] readRange(String name, long offset, int length) throws IOException {
    if (length == 0) {
      return new byte[0];
    }
    String range = "bytes=" + offset + "-" + (offset + length - 1);
    try {
      return client
          .getObjectAsBytes(request -> request.bucket(bucket).key(prefix + name).range(range))
          .asByteArrayUnsafe();
    } catch (SdkException exception) {
      throw convertException("read", name, exception);
    }
  }

  @Override
  public boolean createObject(String name, byte[] content, int length) throws IOException {
    try {
      client.putObject(
          request -> request.bucket(bucket).key(prefix + name).ifNoneMatch("*"),
          RequestBody.fromContentProvider(
              () -> new ByteArrayInputStream(content, 0, length),
              length,
              "application/octet-stream"));
      return true;
    } catch (SdkException exception) {
      // With a conflict, a concurrent request is creating the object.
      if (exception instanceof S3Exception refusal
          && (refusal.statusCode() == HttpURLConnection.HTTP_PRECON_FAILED
              || refusal.statusCode() == HttpURLConnection.HTTP_CONFLICT)
          && findSize(name).isPresent()) {
        return false;
      }
      throw convertException("write", name, exception);
    }
  }

  @Override
  public void deleteObject(String name) throws IOException {
    try {
      client.deleteObject(request -> request.bucket(bucket).key(prefix + name));
    } catch (SdkException exception) {
      throw convertException("delete", name, exception);
    }
  }

  @Override
  public void close() {
    client.close();
  }

  private IOException convertException(String action, String name, SdkException cause) {
    return new IOException(
        "cannot %s %s: %s".formatted(action, describeObject(name), cause.getMessage()), cause);
  }
}
