package io.intervalkv.backup;

import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.protocol.file.PrivateFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A file that grows by whole pages, with the cursors of the pages that it lacks. Thread-safe. */
final class OutputFile implements AutoCloseable {
  record State(FileSummary summary, List<String> cursors) {}

  private final Path path;
  private final Set<EnumerationCursor> cursors = new LinkedHashSet<>();

  /** Linux promises to report a failed writeback only to the descriptors that were open then. */
  private final FileChannel syncChannel;

  private FileSummary summary;

  /** Creates the file, or discards the bytes that were appended after {@code state}. */
  OutputFile(Path path, State state) throws IOException {
    this.path = path;
    this.summary = state.summary();
    state.cursors().forEach(text -> cursors.add(EnumerationCursor.parse(text)));
    try (FileChannel channel =
        PrivateFiles.openFile(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      if (channel.size() < summary.byteCount()) {
        throw new TransferException(
            "%s has %d bytes, but its checkpoint has %d; discard the progress with --abandon"
                .formatted(path, channel.size(), summary.byteCount()));
      }
      channel.truncate(summary.byteCount());
    }
    syncChannel = FileChannel.open(path, StandardOpenOption.WRITE);
  }

  synchronized List<EnumerationCursor> getCursors() {
    return List.copyOf(cursors);
  }

  /** Appends a page, and replaces its {@code cursor} with {@code nextCursor}, in one step. */
  synchronized void appendPage(
      ByteBuffer bytes,
      int rowCount,
      EnumerationCursor cursor,
      Optional<EnumerationCursor> nextCursor)
      throws IOException {
    long offset = summary.byteCount();
    // An interrupt of the calling thread closes the channel, so each page has its own.
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      while (bytes.hasRemaining()) {
        offset += channel.write(bytes, offset);
      }
    }
    summary = new FileSummary(summary.rowCount() + rowCount, offset, 0);
    cursors.remove(cursor);
    nextCursor.ifPresent(cursors::add);
  }

  /** Returns a state whose bytes are durable. Appends continue meanwhile. */
  State syncState() throws IOException {
    State state;
    synchronized (this) {
      state = new State(summary, cursors.stream().map(EnumerationCursor::toString).toList());
    }
    syncChannel.force(true);
    return state;
  }

  @Override
  public void close() throws IOException {
    syncChannel.close();
  }
}
