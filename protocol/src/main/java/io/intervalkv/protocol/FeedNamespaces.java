package io.intervalkv.protocol;

import java.nio.charset.StandardCharsets;

/**
 * The names that select a change feed, and the namespace that stores the records of feeds and of
 * expiring rows.
 */
public final class FeedNamespaces {
  /** Selects the feed of every namespace, reserved ones included. No namespace has this name. */
  public static final String ALL = "";

  /** Shards write its rows without transactions. No request can read, write or enumerate them. */
  public static final String RECORDS = Key.RESERVED_NAMESPACE_PREFIX + "feeds";

  private FeedNamespaces() {}

  public static boolean isRecordKey(Key key) {
    return key.isInReservedNamespace() && key.getNamespace().equals(RECORDS);
  }

  /** Throws {@link IllegalArgumentException} unless {@code namespace} can have a feed. */
  public static void checkNamespace(String namespace) {
    if (!namespace.equals(ALL)
        && Key.of(namespace, new byte[0], new byte[0]).isInReservedNamespace()) {
      throw new IllegalArgumentException(
          "the reserved " + describeNamespace(namespace) + " cannot have its own feed");
    }
  }

  /** Returns a phrase for error messages and logs, in printable ASCII. */
  public static String describeNamespace(String namespace) {
    return namespace.equals(ALL)
        ? "all namespaces"
        : "namespace " + PrintableText.quoteBytes(namespace.getBytes(StandardCharsets.UTF_8));
  }
}
