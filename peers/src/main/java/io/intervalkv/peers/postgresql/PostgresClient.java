package io.intervalkv.peers.postgresql;

import io.intervalkv.bench.workload.IndexRange;
import io.intervalkv.peers.store.PeerClient;
import io.intervalkv.peers.store.PeerRequest;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;

/** Has one connection for bulk access, and a pool of {@link PostgresSession}s for requests. */
public final class PostgresClient implements PeerClient {
  private final Map<String, String> properties;
  private final Connection bulkConnection;
  private final BlockingQueue<PeerRequest> requestQueue = new LinkedBlockingQueue<>();
  private final List<Thread> sessionThreads = new ArrayList<>();

  public PostgresClient(Map<String, String> properties) {
    this.properties = properties;
    try {
      bulkConnection = openConnection(properties);
    } catch (SQLException exception) {
      throw convertException(exception);
    }
  }

  static Connection openConnection(Map<String, String> properties) throws SQLException {
    Properties driverProperties = new Properties();
    driverProperties.setProperty("sslmode", "disable");
    driverProperties.setProperty("prepareThreshold", "1");
    return DriverManager.getConnection(properties.get("url"), driverProperties);
  }

  void createTables() {
    // The free space lets an update stay on its page, where it needs no new index entry.
    executeStatement(
        "CREATE TABLE resources (id int PRIMARY KEY, value bytea NOT NULL) WITH (fillfactor = 70);"
            + "CREATE TABLE shipments (id bigint PRIMARY KEY, value bytea NOT NULL)");
  }

  @Override
  public void writeResources(int firstIndex, List<byte[]> values) {
    executeStatement(
        "INSERT INTO resources SELECT * FROM unnest(?, ?)",
        IntStream.range(firstIndex, firstIndex + values.size()).toArray(),
        values.toArray(byte[][]::new));
  }

  @Override
  public void completeLoad() {
    executeStatement("VACUUM (FREEZE, ANALYZE) resources");
  }

  @Override
  public Map<Long, byte[]> readResources(IndexRange range) {
    return executeStatement(
        "SELECT id, value FROM resources WHERE id >= ? AND id < ?", range.start(), range.end());
  }

  @Override
  public Map<Long, byte[]> readShipments(long[] shipmentKeys) {
    return executeStatement("SELECT id, value FROM shipments WHERE id = ANY (?)", shipmentKeys);
  }

  /** Returns the rows of a query for {@code id} and {@code value}, and otherwise an empty map. */
  private Map<Long, byte[]> executeStatement(String sql, Object... arguments) {
    try (PreparedStatement statement = bulkConnection.prepareStatement(sql)) {
      for (int index = 0; index < arguments.length; index++) {
        statement.setObject(index + 1, arguments[index]);
      }
      Map<Long, byte[]> values = new HashMap<>();
      if (statement.execute()) {
        try (ResultSet rows = statement.getResultSet()) {
          while (rows.next()) {
            values.put(rows.getLong(1), rows.getBytes(2));
          }
        }
      }
      return values;
    } catch (SQLException exception) {
      throw convertException(exception);
    }
  }

  @Override
  public void prepareRequests() {
    int connectionCount = Integer.parseInt(Objects.requireNonNull(properties.get("connections")));
    for (int index = 0; index < connectionCount; index++) {
      try {
        PostgresSession session =
            new PostgresSession(
                openConnection(properties), Boolean.parseBoolean(properties.get("row_locks")));
        sessionThreads.add(
            Thread.ofPlatform()
                .daemon()
                .name("postgresql-session-" + index)
                .start(() -> session.runRequests(requestQueue)));
      } catch (SQLException exception) {
        throw convertException(exception);
      }
    }
  }

  @Override
  public void startRequest(PeerRequest request) {
    requestQueue.add(request);
  }

  @Override
  public void close() {
    sessionThreads.forEach(Thread::interrupt);
    try {
      bulkConnection.close();
    } catch (SQLException exception) {
      throw convertException(exception);
    }
  }

  static IllegalStateException convertException(SQLException exception) {
    return new IllegalStateException("PostgreSQL failed: " + exception.getMessage(), exception);
  }
}
