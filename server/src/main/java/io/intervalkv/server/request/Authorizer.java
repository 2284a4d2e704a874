package io.intervalkv.server.request;

import io.intervalkv.protocol.access.AccessList;
import io.intervalkv.protocol.access.Denials;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.protocol.message.Request;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the sender of one connection may send a request, by its role and by the grants in
 * the node's present map. It keeps what it has derived from these until either changes.
 */
final class Authorizer {
  /** The caller for which a gateway has opened this connection, or null. */
  private @Nullable RequestOrigin caller;

  private @Nullable RequestOrigin cachedSender;
  private @Nullable AccessList cachedList;

  /** Applies to each request, because it concerns a proxy or a gateway in front of the sender. */
  private @Nullable String intermediaryDenial;

  /** Null for a name that has all the access of its role. */
  private @Nullable Grants grants;

  /** Returns the origin whose rights apply to the requests of {@code sender}. */
  RequestOrigin getOrigin(RequestOrigin sender) {
    return caller == null ? sender : caller;
  }

  /** Each later request checks that {@code sender} has all access, and so gains nothing by this. */
  void declareCaller(RequestOrigin sender, String name) {
    if (caller != null || name.isEmpty() || !sender.role().includesRole(AccessRole.CLIENT)) {
      throw new MalformedDataException(
          "permission denied: a connection with the role client may declare one named caller");
    }
    caller =
        new RequestOrigin(sender.sessionId(), name, AccessRole.CLIENT, sender.proxyPrincipal());
    cachedList = null;
  }

  /** Returns the reason to deny {@code request}, or null. */
  @SuppressWarnings("ReferenceEquality") // Both objects are immutable, and rarely replaced.
  @Nullable String checkRequest(
      RequestOrigin sender, Request request, AccessRole requiredRole, AccessList list) {
    RequestOrigin origin = getOrigin(sender);
    if (!origin.role().includesRole(requiredRole)) {
      return origin.role().describeDenial(request.getClass().getSimpleName(), requiredRole);
    }
    if (list != cachedList || sender != cachedSender) {
      deriveRights(sender, list);
    }
    if (intermediaryDenial != null) {
      return intermediaryDenial;
    }
    if (requiredRole == AccessRole.ADMINISTRATOR
        && origin.principal().isEmpty()
        && (request instanceof Request.SetGrant || request instanceof Request.SetRevocation)) {
      return "grants and revocations need a cluster with TLS, because they name certificates";
    }
    return grants == null ? null : grants.checkRequest(request);
  }

  /** Applies to the sender of the last checked request. */
  boolean mayReadAllKeys(RequestOrigin sender) {
    return getOrigin(sender).role().includesRole(AccessRole.CLIENT)
        && (grants == null || grants.mayReadAllNamespaces());
  }

  private void deriveRights(RequestOrigin sender, AccessList list) {
    cachedSender = sender;
    cachedList = list;
    RequestOrigin origin = getOrigin(sender);
    AccessList.Entry entry = getEntry(origin, list);
    grants = entry.isUnrestricted() ? null : new Grants(origin.principal(), entry, caller != null);
    if (list.getEntry(sender.proxyPrincipal()).isRevoked()) {
      intermediaryDenial = Denials.describeRevocation(sender.proxyPrincipal());
    } else if (caller != null && !getEntry(sender, list).isUnrestricted()) {
      intermediaryDenial = Denials.describeRestrictedGateway(sender.principal());
    } else {
      intermediaryDenial = null;
    }
  }

  /** A node has all data anyway, and a mistaken entry must not stop the cluster. */
  private static AccessList.Entry getEntry(RequestOrigin origin, AccessList list) {
    return (origin.role() == AccessRole.NODE ? AccessList.EMPTY : list)
        .getEntry(origin.principal());
  }
}
