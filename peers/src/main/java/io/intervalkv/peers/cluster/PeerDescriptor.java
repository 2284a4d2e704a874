package io.intervalkv.peers.cluster;

import com.google.gson.Gson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * What the processes of a benchmark need to know about a running peer. It is a file in the peer's
 * temporary directory, which only the owner can read.
 *
 * @param clientProperties the adapter's own connection parameters
 * @param pids the root processes of the servers
 */
public record PeerDescriptor(String system, Map<String, String> clientProperties, List<Long> pids) {
  private static final String FILE_NAME = "peer.json";

  public static PeerDescriptor readDescriptor(Path directory) {
    try {
      return new Gson()
          .fromJson(Files.readString(directory.resolve(FILE_NAME)), PeerDescriptor.class);
    } catch (IOException exception) {
      throw new UncheckedIOException("no peer runs in " + directory + ": " + exception, exception);
    }
  }

  public void writeDescriptor(Path directory) throws IOException {
    Files.writeString(directory.resolve(FILE_NAME), new Gson().toJson(this));
  }
}
