package io.intervalkv.verification.load;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.client.Value;
import io.intervalkv.protocol.Key;
import io.intervalkv.verification.history.Attempt;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;

/** Parses a backup as docs/backup.md specifies it, without the product's own parser. */
record BackupFiles(Path path) implements ClusterCopy {
  private static final int ROWS_TYPE = 1;
  private static final int TRAILER_TYPE = 2;

  @Override
  public String getCreateCommand() {
    return Attempt.BACKUP;
  }

  @Override
  public String getLoadCommand() {
    return Attempt.RESTORE;
  }

  @Override
  public boolean isComplete() {
    return Files.exists(path.resolve("manifest.json"));
  }

  @Override
  public boolean hasCheckpoint() {
    return Files.exists(path.resolve("incomplete"));
  }

  @Override
  public OptionalLong readVersion(String commandOutput) throws IOException {
    return OptionalLong.of(
        SnapshotToken.parse(readManifest().get("snapshot_token").getAsString()).version());
  }

  /** Throws {@link IOException} if a checksum or a row count differs from the recorded one. */
  @Override
  public void visitRows(BiConsumer<Key, Value> visitor) throws IOException {
    JsonObject manifest = readManifest();
    JsonArray files = manifest.getAsJsonArray("files");
    String prefix =
        manifest.has("segment_prefix") ? manifest.get("segment_prefix").getAsString() : "";
    for (int index = 0; index < files.size(); index++) {
      Path file = path.resolve("%srows-%05d.bin".formatted(prefix, index));
      long byteCount = files.get(index).getAsJsonObject().get("byte_count").getAsLong();
      long rowCount = visitFile(file, openSegments(file, byteCount), byteCount, visitor);
      if (rowCount != files.get(index).getAsJsonObject().get("row_count").getAsLong()) {
        throw new IOException(file + " has " + rowCount + " rows, not " + files.get(index));
      }
    }
  }

  private JsonObject readManifest() throws IOException {
    return JsonParser.parseString(Files.readString(path.resolve("manifest.json")))
        .getAsJsonObject()
        .getAsJsonObject("content");
  }

  /**
   * Opens the segments of a file. Each one after {@code firstSegment} has its offset as its name.
   */
  private List<InputStream> openSegments(Path firstSegment, long byteCount) throws IOException {
    List<InputStream> segments = new ArrayList<>();
    for (long offset = 0; offset < byteCount; ) {
      Path segment =
          offset == 0
              ? firstSegment
              : Path.of(
                  firstSegment.toString().replaceFirst("\\.bin$", "-%013d.bin".formatted(offset)));
      if (Files.size(segment) == 0) {
        throw new IOException(segment + " is empty");
      }
      segments.add(Files.newInputStream(segment));
      offset += Files.size(segment);
    }
    return segments;
  }

  private static long visitFile(
      Path file, List<InputStream> segments, long byteCount, BiConsumer<Key, Value> visitor)
      throws IOException {
    long rowCount = 0;
    try (DataInputStream input =
        new DataInputStream(
            new BufferedInputStream(new SequenceInputStream(Collections.enumeration(segments))))) {
      int checksum = 0;
      for (long remainingBytes = byteCount; remainingBytes > 0; ) {
        byte[] payload = input.readNBytes(input.readInt());
        CRC32C expectedChecksum = new CRC32C();
        expectedChecksum.update(ByteBuffer.allocate(Integer.BYTES).putInt(checksum).array());
        expectedChecksum.update(payload);
        checksum = input.readInt();
        ByteBuffer rows = ByteBuffer.wrap(payload);
        int type = rows.get();
        if (checksum != (int) expectedChecksum.getValue()
            || (type != ROWS_TYPE && type != TRAILER_TYPE)) {
          throw new IOException(file + " has an invalid block after row " + rowCount);
        }
        for (; type == ROWS_TYPE && rows.hasRemaining(); rowCount++) {
          String namespace = new String(readString(rows), StandardCharsets.UTF_8);
          visitor.accept(
              Key.of(
                  namespace.isEmpty() ? Key.DEFAULT_NAMESPACE : namespace,
                  readString(rows),
                  readString(rows)),
              rows.get() == 0
                  ? new Value.Bytes(readString(rows))
                  : new Value.Counter(rows.getLong()));
        }
        remainingBytes -= payload.length + 2L * Integer.BYTES;
      }
      if (input.read() >= 0) {
        throw new IOException(file + " is longer than its byte_count=" + byteCount);
      }
    }
    return rowCount;
  }

  private static byte[] readString(ByteBuffer buffer) {
    int length = 0;
    byte lengthByte = -1;
    for (int shift = 0; lengthByte < 0; shift += 7) {
      lengthByte = buffer.get();
      length |= (lengthByte & 0x7f) << shift;
    }
    byte[] bytes = new byte[length];
    buffer.get(bytes);
    return bytes;
  }
}
