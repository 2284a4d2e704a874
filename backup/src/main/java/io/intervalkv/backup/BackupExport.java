package io.intervalkv.backup;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.file.PrivateFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** Writes one state of a backup as JSON Lines, without a cluster. It keeps no progress. */
public final class BackupExport {
  private BackupExport() {}

  /** Exports the rows that {@code keyFilter} accepts, apart from those of reserved namespaces. */
  public static TransferResult exportRows(
      BackupSource source, Path file, Predicate<Key> keyFilter, TransferSettings settings)
      throws IOException, InterruptedException {
    Export.requireAbsent(file);
    try (BackupReader reader =
            new BackupReader(source, keyFilter.and(key -> !key.isInReservedNamespace()), settings);
        WorkDirectory workDirectory =
            WorkDirectory.lockDirectory(Export.resolveWorkDirectory(file))) {
      if (workDirectory.hasCheckpoint()) {
        throw new TransferException(
            Export.resolveWorkDirectory(file)
                + " belongs to an incomplete export of a cluster; discard it with --abandon");
      }
      try {
        Files.deleteIfExists(workDirectory.getRowFile());
        TransferResult result = writeRows(reader, workDirectory.getRowFile());
        Export.requireAbsent(file);
        DurableFiles.moveFile(workDirectory.getRowFile(), file);
        if (result.rowCount() == 0) {
          settings.log().accept("warning: the selection is empty");
        }
        return result;
      } finally {
        Files.deleteIfExists(workDirectory.getRowFile());
      }
    }
  }

  private static TransferResult writeRows(BackupReader reader, Path path)
      throws IOException, InterruptedException {
    AtomicLong rowCount = new AtomicLong();
    AtomicLong byteCount = new AtomicLong();
    try (FileChannel channel =
        PrivateFiles.openFile(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      reader.visitBlocks(
          "export",
          MachineShare.SINGLE,
          new long[reader.getFileCount()],
          (_, block) -> {
            ByteBuffer lines = JsonLineEncoder.encodeRows(block.rows());
            long offset = byteCount.getAndAdd(lines.remaining());
            while (lines.hasRemaining()) {
              offset += channel.write(lines, offset);
            }
            rowCount.addAndGet(block.rows().size());
          });
      channel.force(true);
    }
    return new TransferResult(rowCount.get(), byteCount.get(), reader.getVersion());
  }
}
