package io.intervalkv.backup;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonElement;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Stores a record as a JSON document with a format version and a checksum. */
final class JsonFiles {
  static final Gson GSON =
      new GsonBuilder()
          .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
          .disableHtmlEscaping()
          .setPrettyPrinting()
          .create();

  /** Version 1 differs only in the backups that it describes: their files have one segment. */
  private static final int FORMAT_VERSION = 2;

  /** Only a document with a segment prefix has this version, which release 0.3.0 refuses. */
  private static final int PREFIX_FORMAT_VERSION = 3;

  private static final int MAX_DOCUMENT_BYTES = 64 << 20;

  /** A document that determines the names of a backup's segments. */
  interface BackupDocument {
    String snapshotToken();

    /** Null in formats 1 and 2, whose documents lack the field. */
    @Nullable String segmentPrefix();

    default SegmentNames getSegmentNames() {
      return new SegmentNames(Objects.requireNonNullElse(segmentPrefix(), ""));
    }
  }

  private record Envelope(
      @Nullable Integer formatVersion, @Nullable Long checksum, @Nullable JsonElement content) {}

  private JsonFiles() {}

  /** Replaces {@code file} atomically and durably, through {@code temporaryFile}. */
  static void writeFile(Path file, Path temporaryFile, Record content) throws IOException {
    byte[] document = encodeDocument(content);
    DurableFiles.writeFile(temporaryFile, document, document.length);
    DurableFiles.moveFile(temporaryFile, file);
  }

  /** See {@link ObjectStore#createObject}. */
  static boolean createObject(ObjectStore store, String name, Record content) throws IOException {
    return store.createObject(name, encodeDocument(content));
  }

  static <T extends Record> T readFile(Path file, Class<T> type) throws IOException {
    return decodeDocument(file.toString(), Files.readAllBytes(file), type);
  }

  static <T extends Record> Optional<T> findObject(ObjectStore store, String name, Class<T> type)
      throws IOException {
    OptionalLong size = store.findSize(name);
    if (size.isEmpty()) {
      return Optional.empty();
    }
    byte[] bytes;
    try {
      bytes = store.readRange(name, 0, (int) Math.min(size.getAsLong(), MAX_DOCUMENT_BYTES));
    } catch (IOException exception) {
      // Another process may have deleted the object meanwhile.
      if (store.findSize(name).isEmpty()) {
        return Optional.empty();
      }
      throw exception;
    }
    return Optional.of(decodeDocument(store.describeObject(name), bytes, type));
  }

  static byte[] encodeDocument(Record content) {
    int formatVersion = hasSegmentPrefix(content) ? PREFIX_FORMAT_VERSION : FORMAT_VERSION;
    JsonElement tree = GSON.toJsonTree(content);
    return (GSON.toJson(new Envelope(formatVersion, computeChecksum(tree), tree)) + "\n")
        .getBytes(StandardCharsets.UTF_8);
  }

  private static <T extends Record> T decodeDocument(String file, byte[] bytes, Class<T> type) {
    Envelope envelope;
    try {
      envelope = GSON.fromJson(new String(bytes, StandardCharsets.UTF_8), Envelope.class);
    } catch (JsonParseException exception) {
      throw new TransferException(
          file + " is damaged: it is not the expected JSON object", exception);
    }
    if (envelope == null || envelope.formatVersion() == null) {
      throw new TransferException(file + " is damaged: it has no format_version");
    }
    if (envelope.formatVersion() < 1 || envelope.formatVersion() > PREFIX_FORMAT_VERSION) {
      throw new TransferException(
          "%s has format_version=%d, but this build reads only 1 to %d"
              .formatted(file, envelope.formatVersion(), PREFIX_FORMAT_VERSION));
    }
    if (envelope.content() == null
        || !Objects.equals(envelope.checksum(), computeChecksum(envelope.content()))) {
      throw new TransferException(file + " is damaged: its checksum does not match");
    }
    T content = GSON.fromJson(envelope.content(), type);
    if (hasSegmentPrefix(content) != (envelope.formatVersion() == PREFIX_FORMAT_VERSION)) {
      throw new TransferException(
          "%s is damaged: its content does not have format_version=%d"
              .formatted(file, envelope.formatVersion()));
    }
    return content;
  }

  private static boolean hasSegmentPrefix(Record content) {
    return content instanceof BackupDocument document && document.segmentPrefix() != null;
  }

  /** Covers the compact form, so indentation and line endings do not matter. */
  static long computeChecksum(JsonElement content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content.toString().getBytes(StandardCharsets.UTF_8));
    return checksum.getValue();
  }
}
