package io.intervalkv.server.request;

import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionRefusedException;
import io.intervalkv.transport.Handshake;

/**
 * The least role that may send each message. The switches have no default case, so a new kind of
 * message does not compile until it has a role. docs/security.md lists the result.
 */
public final class AccessPolicy {
  private AccessPolicy() {}

  /** Throws a {@link ConnectionRefusedException} if the sender's role is insufficient. */
  public static void checkHandshake(Handshake handshake, Connection connection) {
    AccessRole requiredRole =
        switch (handshake.purpose()) {
          case REQUESTS ->
              handshake.sourceEndpoint() == Endpoints.NONE ? AccessRole.MONITOR : AccessRole.NODE;
          case INITIALIZATION -> AccessRole.ADMINISTRATOR;
          case REPLICATION, CONTROL, BOOTSTRAP, GOSSIP, TIME -> AccessRole.NODE;
        };
    if (!connection.getOrigin().role().includesRole(requiredRole)) {
      String operation =
          handshake.purpose() == Handshake.Purpose.INITIALIZATION
              ? "init"
              : "a connection between nodes";
      throw new ConnectionRefusedException(
          connection.getOrigin().role().describeDenial(operation, requiredRole));
    }
  }

  static AccessRole getRequiredRole(Request request) {
    return switch (request) {
      case Request.GetClusterMap _, Request.GetStatus _ -> AccessRole.MONITOR;
      case Request.Read _,
          Request.Prepare _,
          Request.Reserve _,
          Request.UpdateIntents _,
          Request.Scan _,
          Request.Enumerate _,
          Request.GetFreshVersion _,
          Request.GetClusterVersion _,
          Request.Pin _,
          Request.OpenFeed _,
          Request.ReadFeed _,
          Request.Resolve _,
          Request.DeclareCaller _,
          Request.GetOutcome _ ->
          AccessRole.CLIENT;
      case Request.Decide decide -> decide.isFromResolver() ? AccessRole.NODE : AccessRole.CLIENT;
      case Request.GetChecksum _,
          Request.ListUndecided _,
          Request.ListNodes _,
          Request.ConfirmDisk _,
          Request.UpdateRestore _,
          Request.UpdateFeed _,
          Request.ListFeeds _,
          Request.FinalizeUpgrade _,
          Request.SetGrant _,
          Request.SetRevocation _,
          Request.SetNodeState _ ->
          AccessRole.ADMINISTRATOR;
      case Request.ReportResolved _,
          Request.GetVote _,
          Request.ReportLowDiskSpace _,
          Request.AddNode _,
          Request.ReportNodeHealth _,
          Request.ReportNode _,
          Request.ReportRelease _,
          Request.RaiseLoopCount _,
          Request.UpdateTicket _,
          Request.ReportVoters _,
          Request.ReportMove _ ->
          AccessRole.NODE;
    };
  }
}
