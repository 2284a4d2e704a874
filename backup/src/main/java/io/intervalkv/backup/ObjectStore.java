package io.intervalkv.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.OptionalLong;

/** The immutable, named objects of one backup, in a directory or in a bucket. Thread-safe. */
public interface ObjectStore extends AutoCloseable {
  /** The names of the objects that only an incomplete backup has begin with this. */
  String WORK_PREFIX = "incomplete/";

  /**
   * @param location a directory, or a URL as described at {@link S3Store#openBucket}
   * @param settings determine for how long a failed request to a bucket is repeated
   */
  static ObjectStore openStore(String location, TransferSettings settings) {
    if (location.startsWith(S3Store.URL_PREFIX)) {
      return S3Store.openBucket(location, new S3Requests(settings, S3Requests.STALL_TIMEOUT));
    }
    if (location.matches("(?s)[A-Za-z][A-Za-z0-9+.-]*://.*")) {
      throw new IllegalArgumentException(
          "expected a directory or an s3:// URL, but got " + location);
    }
    return new DirectoryStore(Path.of(location));
  }

  /** Returns the absolute path or the URL of the store, for operators. */
  String getLocation();

  /** Returns the path or the URL of an object, for error messages. */
  String describeObject(String name);

  /** Returns the size of each object by its name. A location that does not exist has none. */
  Map<String, Long> listObjects() throws IOException;

  /** Returns the size of the object, if it exists. */
  OptionalLong findSize(String name) throws IOException;

  /** Returns fewer than {@code length} bytes only if the object ends before. */
  byte[] readRange(String name, long offset, int length) throws IOException;

  /**
   * Stores the first {@code length} bytes of {@code content} as an object, atomically and durably.
   *
   * @return false if the object exists already, in which case it is unchanged. After a lost reply,
   *     it may be the object of this call.
   */
  boolean createObject(String name, byte[] content, int length) throws IOException;

  default boolean createObject(String name, byte[] content) throws IOException {
    return createObject(name, content, content.length);
  }

  /**
   * Like {@link #createObject}, but also returns false if the request had to be repeated. After
   * true, no copy of it is in flight, which could create the object again after its deletion.
   */
  default boolean createObjectOnce(String name, byte[] content) throws IOException {
    return createObject(name, content);
  }

  /** Has no effect if the object does not exist. */
  void deleteObject(String name) throws IOException;

  @Override
  void close();
}
