package io.intervalkv.protocol.cluster;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What the holder of a certificate may send. Each role includes the ones before it. */
public enum AccessRole {
  /** Reads the metrics, the status and the cluster map, without keys or values. */
  MONITOR,
  /** Also reads and writes all data. */
  CLIENT,
  /** Also sends on behalf of sessions, which of the later roles only a node may do. */
  PROXY,
  /** Also changes the membership and runs diagnostics. */
  ADMINISTRATOR,
  /** Also takes part in replication, elections, recovery and cluster formation. */
  NODE;

  public boolean includesRole(AccessRole other) {
    return compareTo(other) >= 0;
  }

  /** Describes why this role may not perform {@code operation}, such as "a write". */
  public String describeDenial(String operation, AccessRole requiredRole) {
    return "permission denied: %s requires the role %s, but the certificate has the role %s"
        .formatted(operation, requiredRole, this);
  }

  /** Returns the role whose {@link #toString} is {@code name}, or null. */
  public static @Nullable AccessRole findRole(String name) {
    for (AccessRole role : values()) {
      if (role.toString().equals(name)) {
        return role;
      }
    }
    return null;
  }

  /** Returns the name that certificates, flags and messages use. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
