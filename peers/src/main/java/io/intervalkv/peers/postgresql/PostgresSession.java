package io.intervalkv.peers.postgresql;

import io.intervalkv.peers.store.PeerRequest;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;

/**
 * Runs requests on one connection. An attempt takes two round trips, one for BEGIN and all reads
 * and one for all writes and COMMIT, because the driver pipelines the statements of one string.
 */
final class PostgresSession {
  /** The index scan locks the rows in ascending order, which avoids deadlocks. */
  private static final String UPDATE_SQL =
      "UPDATE resources SET value = (?::bytea[])[array_position(?, id)] WHERE id = ANY (?)";

  private static final Map<String, String> ABORT_REASONS =
      Map.of("40001", "serialization_failure", "40P01", "deadlock_detected");

  private final Connection connection;
  private final PreparedStatement bookingRead;
  private final PreparedStatement releaseRead;
  private final PreparedStatement bookingCommit;
  private final PreparedStatement releaseCommit;
  private final PreparedStatement rollback;

  /**
   * @param hasRowLocks selects two-phase locking by the application instead of the server's
   *     serializable snapshot isolation
   */
  PostgresSession(Connection connection, boolean hasRowLocks) throws SQLException {
    this.connection = connection;
    String beginSql = hasRowLocks ? "BEGIN ISOLATION LEVEL READ COMMITTED; " : "BEGIN; ";
    String lockSql = hasRowLocks ? " FOR NO KEY UPDATE" : "";
    String resourceSql = "SELECT id, value FROM resources WHERE id = ANY (?)" + lockSql;
    String shipmentSql = "SELECT -1, value FROM shipments WHERE id = ?" + lockSql;
    bookingRead = connection.prepareStatement(beginSql + resourceSql);
    releaseRead =
        connection.prepareStatement(
            beginSql
                + "SELECT * FROM (%s) r UNION ALL SELECT * FROM (%s) s"
                    .formatted(resourceSql, shipmentSql));
    bookingCommit =
        connection.prepareStatement(UPDATE_SQL + "; INSERT INTO shipments VALUES (?, ?); COMMIT");
    releaseCommit =
        connection.prepareStatement(UPDATE_SQL + "; DELETE FROM shipments WHERE id = ?; COMMIT");
    rollback = connection.prepareStatement("ROLLBACK");
  }

  /** Returns, and closes the connection, when the thread is interrupted. */
  void runRequests(BlockingQueue<PeerRequest> requestQueue) {
    try (connection) {
      while (true) {
        runRequest(requestQueue.take());
      }
    } catch (InterruptedException clientClosed) {
      Thread.currentThread().interrupt();
    } catch (SQLException exception) {
      throw PostgresClient.convertException(exception);
    }
  }

  /** No fault is injected, so any error other than an abort invalidates the run. */
  private void runRequest(PeerRequest request) {
    try {
      while (request.startAttempt() && !tryAttempt(request)) {
        rollback.execute();
      }
    } catch (SQLException | RuntimeException exception) {
      request.handleFatalError(exception);
    }
  }

  /** Returns false after an abort. */
  private boolean tryAttempt(PeerRequest request) throws SQLException {
    try {
      Map<Integer, byte[]> values = readValues(request);
      PeerRequest.Updates updates =
          request.computeUpdates(
              position -> values.get(request.getResourceIndexes()[position]),
              values.containsKey(-1));
      if (updates == null) {
        rollback.execute();
      } else {
        commitUpdates(request, updates);
        request.handleCommit();
      }
      return true;
    } catch (SQLException exception) {
      String reason = ABORT_REASONS.get(String.valueOf(exception.getSQLState()));
      if (reason == null) {
        throw exception;
      }
      request.handleAbort(reason);
      return false;
    }
  }

  /** Returns the resources by index, and the shipment of a release under -1. */
  private Map<Integer, byte[]> readValues(PeerRequest request) throws SQLException {
    PreparedStatement statement = request.isRelease() ? releaseRead : bookingRead;
    statement.setObject(1, request.getResourceIndexes());
    if (request.isRelease()) {
      statement.setLong(2, request.getShipmentKey());
    }
    statement.execute();
    // The first result is that of BEGIN.
    statement.getMoreResults();
    Map<Integer, byte[]> values = new HashMap<>();
    try (ResultSet rows = statement.getResultSet()) {
      while (rows.next()) {
        values.put(rows.getInt(1), rows.getBytes(2));
      }
    }
    return values;
  }

  private void commitUpdates(PeerRequest request, PeerRequest.Updates updates) throws SQLException {
    PreparedStatement statement = request.isRelease() ? releaseCommit : bookingCommit;
    statement.setObject(1, updates.values());
    statement.setObject(2, updates.resourceIndexes());
    statement.setObject(3, updates.resourceIndexes());
    statement.setLong(4, request.getShipmentKey());
    if (!request.isRelease()) {
      statement.setBytes(5, request.encodeShipment());
    }
    statement.execute();
  }
}
