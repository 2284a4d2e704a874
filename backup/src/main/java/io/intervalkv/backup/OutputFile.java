package io.intervalkv.backup;

import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.protocol.file.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A file that grows by whole pages, with the cursors of the pages that it lacks. Thread-safe. */
final class OutputFile implements AutoCloseable {
  record State(FileSummary summary, List<String> cursors) {}

  private final Path path;
  private final Set<EnumerationCursor> cursors = new LinkedHashSet<>();
  private final @Nullable FileChannel syncChannel;
  private FileSummary summary;

  /** Confined to the thread that writes checkpoints. */
  private long syncedByteCount = -1;

  /**
   * Creates the file, or discards the bytes that were appended after {@code state}.
   *
   * @param shouldStayOpen whether to sync through one descriptor, which {@link #close} releases.
   *     Linux promises to report a failed writeback only to the descriptors that were open then, so
   *     any other file is synced before each descriptor that changed it is closed.
   */
  OutputFile(Path path, State state, boolean shouldStayOpen) throws IOException {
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
      if (!shouldStayOpen) {
        channel.force(true);
      }
    }
    syncChannel = shouldStayOpen ? FileChannel.open(path, StandardOpenOption.WRITE) : null;
  }

  synchronized List<EnumerationCursor> getCursors() {
    return List.copyOf(cursors);
  }

  synchronized FileSummary getSummary() {
    return summary;
  }

  /** Appends a page, and replaces its {@code cursor} with {@code nextCursor}, in one step. */
  synchronized void appendPage(
      EncodedPage page,
      int rowCount,
      EnumerationCursor cursor,
      Optional<EnumerationCursor> nextCursor)
      throws IOException {
    long offset = summary.byteCount();
    // Opened for each page, because a backup may have more files than a process has descriptors.
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      while (page.bytes().hasRemaining()) {
        offset += channel.write(page.bytes(), offset);
      }
      if (syncChannel == null && offset > summary.byteCount()) {
        channel.force(true);
      }
    }
    summary = new FileSummary(summary.rowCount() + rowCount, offset, page.checksum());
    cursors.remove(cursor);
    nextCursor.ifPresent(cursors::add);
  }

  /** Returns a state whose bytes are durable. Appends continue meanwhile. */
  State syncState() throws IOException {
    State state;
    synchronized (this) {
      state = new State(summary, cursors.stream().map(EnumerationCursor::toString).toList());
    }
    if (syncChannel != null && state.summary().byteCount() != syncedByteCount) {
      syncChannel.force(true);
      syncedByteCount = state.summary().byteCount();
    }
    return state;
  }

  @Override
  public void close() throws IOException {
    if (syncChannel != null) {
      syncChannel.close();
    }
  }
}
