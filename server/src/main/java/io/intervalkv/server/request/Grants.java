package io.intervalkv.server.request;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.FeedNamespaces;
import io.intervalkv.protocol.IdempotencyRowKeys;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.PrintableText;
import io.intervalkv.protocol.access.AccessLevel;
import io.intervalkv.protocol.access.AccessList;
import io.intervalkv.protocol.access.Denials;
import io.intervalkv.protocol.access.OwnedIds;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Request;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The checks for a name that is restricted by grants, or is revoked. Each returns a denial or null.
 */
final class Grants {
  private static final byte[] EMPTY = new byte[0];
  private static final Key TRANSFER_KEY = Key.of(Key.TRANSFER_NAMESPACE, EMPTY, EMPTY);

  private final String name;
  private final AccessList.Entry entry;
  private final boolean isDeclaredCaller;
  private final long ownerSeed;
  private final AccessLevel levelInAllNamespaces;

  /** One key of each granted namespace, so that a check decodes and allocates nothing. */
  private final Key[] namespaceKeys;

  private final AccessLevel[] levels;

  Grants(String name, AccessList.Entry entry, boolean isDeclaredCaller) {
    this.isDeclaredCaller = isDeclaredCaller;
    this.name = name;
    this.entry = entry;
    this.ownerSeed = OwnedIds.computeSeed(name);
    Map<String, AccessLevel> granted = new TreeMap<>(entry.levelsByNamespace());
    this.levelInAllNamespaces =
        Objects.requireNonNullElse(granted.remove(AccessList.ALL_NAMESPACES), AccessLevel.NONE);
    this.namespaceKeys =
        granted.keySet().stream()
            .map(namespace -> Key.of(namespace, EMPTY, EMPTY))
            .toArray(Key[]::new);
    this.levels = granted.values().toArray(AccessLevel[]::new);
  }

  /** Only a request that the role {@code client} may send names keys or ids. */
  @Nullable String checkRequest(Request request) {
    if (entry.isRevoked() && !isNeededForOutcome(request)) {
      return isDeclaredCaller
          ? Denials.describeCallerRevocation(name)
          : Denials.describeRevocation(name);
    }
    return switch (request) {
      case Request.Read read -> checkRead(read.keys());
      case Request.Prepare prepare -> checkPrepare(prepare);
      case Request.Decide decide -> checkOwner(decide.id());
      case Request.Reserve reserve -> checkOwner(reserve.id());
      case Request.Resolve resolve -> checkOwner(resolve.id());
      case Request.GetOutcome query -> checkOwner(query.id());
      // An export must learn of an unfinished import, whose rows it could include.
      case Request.Scan scan when scan.range().partition().isInSameNamespace(TRANSFER_KEY) ->
          checkAnyGrant(AccessLevel.READ);
      case Request.Scan scan -> checkKey(scan.range().partition(), AccessLevel.READ);
      case Request.Enumerate page when page.isAllNamespaces() ->
          checkNamespace(AccessList.ALL_NAMESPACES, AccessLevel.READ);
      case Request.Enumerate page -> checkKey(page.position(), AccessLevel.READ);
      case Request.FeedRequest feed -> checkNamespace(feed.namespace(), AccessLevel.READ);
      case Request.Pin pin -> checkPin(pin.pinId());
      case Request.UpdateIntents _, Request.GetFreshVersion _, Request.GetClusterVersion _ -> null;
      // The default denies, so that a new kind of request cannot bypass the grants.
      default ->
          AccessPolicy.getRequiredRole(request) == AccessRole.CLIENT
              ? checkNamespace(AccessList.ALL_NAMESPACES, AccessLevel.WRITE)
              : null;
    };
  }

  boolean mayReadAllNamespaces() {
    return levelInAllNamespaces.includesLevel(AccessLevel.READ);
  }

  /**
   * A holder still learns the outcomes of the commits that its revocation has interrupted. A
   * gateway needs the map to open a session for that, and does not pass it to the caller.
   */
  private boolean isNeededForOutcome(Request request) {
    return request instanceof Request.Resolve
        || request instanceof Request.GetOutcome
        || (isDeclaredCaller && request instanceof Request.GetClusterMap);
  }

  private @Nullable String checkRead(List<Key> keys) {
    for (int index = 0; index < keys.size(); index++) {
      String denial = checkReadKey(keys.get(index));
      if (denial != null) {
        return denial;
      }
    }
    return null;
  }

  private @Nullable String checkReadKey(Key key) {
    if (isAllowed(key, AccessLevel.READ) || key.getNamespace().equals(Key.PROBE_NAMESPACE)) {
      return null;
    }
    if (!key.isIdempotencyRow()) {
      return describeMissingGrant(key.getNamespace(), AccessLevel.READ);
    }
    // Only the named key shows its scope. A retry reads the other rows without that key.
    return hasScope(key) ? checkScope(key) : checkAnyGrant(AccessLevel.WRITE);
  }

  private @Nullable String checkPrepare(Request.Prepare prepare) {
    String denial = checkOwner(prepare.id());
    for (int index = 0; denial == null && index < prepare.scans().size(); index++) {
      denial = checkKey(prepare.scans().get(index).range().partition(), AccessLevel.READ);
    }
    Set<Key> scopedRowKeys = null;
    List<KeyAccess> accesses = prepare.accesses();
    for (int index = 0; denial == null && index < accesses.size(); index++) {
      KeyAccess access = accesses.get(index);
      Key key = access.key();
      if (!access.isWrite() && access.add() == null) {
        denial = checkReadKey(key);
      } else if (!isAllowed(key, AccessLevel.WRITE)) {
        if (scopedRowKeys == null) {
          scopedRowKeys = listScopedRowKeys(accesses);
        }
        denial = scopedRowKeys.contains(key) ? null : checkKey(key, AccessLevel.WRITE);
      }
    }
    return denial;
  }

  /** Returns the rows of the idempotency keys that {@code accesses} name, in the granted scopes. */
  private Set<Key> listScopedRowKeys(List<KeyAccess> accesses) {
    return accesses.stream()
        .map(KeyAccess::key)
        .filter(key -> hasScope(key) && checkScope(key) == null)
        .map(IdempotencyRowKeys::createRowKey)
        .collect(Collectors.toSet());
  }

  private static boolean hasScope(Key key) {
    return key.getNamespace().equals(Key.NAMED_IDEMPOTENCY_NAMESPACE) && key.getSort().length > 0;
  }

  /** A scope belongs to one namespace: its text before the last dot, or all of it without one. */
  private @Nullable String checkScope(Key namedKey) {
    String scope = new String(namedKey.getSort(), StandardCharsets.UTF_8);
    int dotIndex = scope.lastIndexOf('.');
    String namespace = dotIndex < 0 ? scope : scope.substring(0, dotIndex);
    return entry.levelsByNamespace().get(namespace) == AccessLevel.WRITE
        ? null
        : "permission denied: the scope %s of an idempotency key belongs to %s, which %s has no grant to write"
            .formatted(
                PrintableText.quoteBytes(namedKey.getSort()),
                FeedNamespaces.describeNamespace(namespace),
                AccessList.describeName(name));
  }

  private @Nullable String checkPin(long pinId) {
    return OwnedIds.isOwned(pinId, ownerSeed)
        ? checkAnyGrant(AccessLevel.READ)
        : describeForeignId("pin %016x".formatted(pinId));
  }

  private @Nullable String checkOwner(AttemptId id) {
    return OwnedIds.isOwned(id.nonce(), ownerSeed) ? null : describeForeignId("transaction " + id);
  }

  private @Nullable String checkAnyGrant(AccessLevel level) {
    return entry.levelsByNamespace().values().stream()
            .anyMatch(granted -> granted.includesLevel(level))
        ? null
        : "permission denied: %s has no grant to %s"
            .formatted(AccessList.describeName(name), level);
  }

  private @Nullable String checkKey(Key key, AccessLevel level) {
    return isAllowed(key, level) ? null : describeMissingGrant(key.getNamespace(), level);
  }

  private boolean isAllowed(Key key, AccessLevel level) {
    for (int index = 0; index < namespaceKeys.length; index++) {
      if (key.isInSameNamespace(namespaceKeys[index]) && levels[index].includesLevel(level)) {
        return true;
      }
    }
    return levelInAllNamespaces.includesLevel(level);
  }

  private @Nullable String checkNamespace(String namespace, AccessLevel level) {
    return levelInAllNamespaces.includesLevel(level)
            || entry
                .levelsByNamespace()
                .getOrDefault(namespace, AccessLevel.NONE)
                .includesLevel(level)
        ? null
        : describeMissingGrant(namespace, level);
  }

  private String describeMissingGrant(String namespace, AccessLevel level) {
    return "permission denied: %s has no grant to %s %s"
        .formatted(
            AccessList.describeName(name), level, FeedNamespaces.describeNamespace(namespace));
  }

  private String describeForeignId(String subject) {
    return "permission denied: %s was not created under %s"
        .formatted(subject, AccessList.describeName(name));
  }
}
