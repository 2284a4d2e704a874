package io.intervalkv.backup;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonElement;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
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

  private static final int FORMAT_VERSION = 1;

  private record Envelope(
      @Nullable Integer formatVersion, @Nullable Long checksum, @Nullable JsonElement content) {}

  private JsonFiles() {}

  /** Replaces {@code file} atomically and durably, through {@code temporaryFile}. */
  static void writeFile(Path file, Path temporaryFile, Record content) throws IOException {
    JsonElement tree = GSON.toJsonTree(content);
    DurableFiles.writeFile(
        temporaryFile,
        GSON.toJson(new Envelope(FORMAT_VERSION, computeChecksum(tree), tree)) + "\n");
    DurableFiles.moveFile(temporaryFile, file);
  }

  static <T extends Record> T readFile(Path file, Class<T> type) throws IOException {
    Envelope envelope;
    try {
      envelope = GSON.fromJson(Files.readString(file), Envelope.class);
    } catch (JsonParseException | CharacterCodingException exception) {
      throw new TransferException(
          file + " is damaged: it is not the expected JSON object", exception);
    }
    if (envelope == null || envelope.formatVersion() == null) {
      throw new TransferException(file + " is damaged: it has no format_version");
    }
    if (envelope.formatVersion() != FORMAT_VERSION) {
      throw new TransferException(
          "%s has format_version=%d, but this build reads only %d"
              .formatted(file, envelope.formatVersion(), FORMAT_VERSION));
    }
    if (envelope.content() == null
        || !Objects.equals(envelope.checksum(), computeChecksum(envelope.content()))) {
      throw new TransferException(file + " is damaged: its checksum does not match");
    }
    return GSON.fromJson(envelope.content(), type);
  }

  /** Covers the compact form, so indentation and line endings do not matter. */
  static long computeChecksum(JsonElement content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content.toString().getBytes(StandardCharsets.UTF_8));
    return checksum.getValue();
  }
}
