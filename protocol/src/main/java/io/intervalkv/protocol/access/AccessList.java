package io.intervalkv.protocol.access;

import io.intervalkv.protocol.ArgumentChecks;
import io.intervalkv.protocol.FeedNamespaces;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.PrintableText;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The rights of the names in certificates. A name without an entry has all the access of its role.
 *
 * @param entriesByName iterates in the order of the names
 */
public record AccessList(Map<String, Entry> entriesByName) implements Encodable {
  public static final AccessList EMPTY = new AccessList(Map.of());

  /** Stands for every namespace in a grant, reserved ones included. */
  public static final String ALL_NAMESPACES = FeedNamespaces.ALL;

  /** A node compares each key of a request with these. */
  public static final int MAX_GRANT_COUNT_PER_NAME = 64;

  /** Each session loads the list with the cluster map. */
  public static final int MAX_ENCODED_BYTES = 256 << 10;

  public static final int MAX_NAME_LENGTH = 256;

  /**
   * The rights of one name. An entry stays after its last grant is removed, and then allows
   * nothing.
   *
   * @param levelsByNamespace iterates in the order of the namespaces, and has no {@code NONE}
   * @param isRevoked whether the name's certificates are refused, whatever its grants are
   */
  public record Entry(Map<String, AccessLevel> levelsByNamespace, boolean isRevoked) {
    private static final Entry UNRESTRICTED =
        new Entry(Map.of(ALL_NAMESPACES, AccessLevel.WRITE), false);

    public Entry {
      levelsByNamespace = Collections.unmodifiableMap(new TreeMap<>(levelsByNamespace));
    }

    public boolean isUnrestricted() {
      return !isRevoked && levelsByNamespace.get(ALL_NAMESPACES) == AccessLevel.WRITE;
    }
  }

  public AccessList {
    entriesByName = Collections.unmodifiableMap(new TreeMap<>(entriesByName));
  }

  public Entry getEntry(String name) {
    return entriesByName.getOrDefault(name, Entry.UNRESTRICTED);
  }

  /**
   * Sets the level of {@code name} in one namespace. The first grant ends all its other access.
   *
   * @throws IllegalArgumentException if the change is not allowed
   */
  public AccessList withGrant(String name, String namespace, AccessLevel level) {
    checkName(name);
    checkNamespace(namespace);
    Entry entry = entriesByName.get(name);
    Map<String, AccessLevel> levels =
        new TreeMap<>(entry == null ? Map.of() : entry.levelsByNamespace);
    if (level == AccessLevel.NONE) {
      if (levels.remove(namespace) == null
          && !namespace.equals(ALL_NAMESPACES)
          && getEntry(name).levelsByNamespace.containsKey(ALL_NAMESPACES)) {
        throw new IllegalArgumentException(
            entry == null
                ? describeName(name)
                    + " has never had a grant, and so has all access; grant what it needs instead"
                : describeName(name) + " has a grant for all namespaces; revoke that instead");
      }
      return withEntry(name, new Entry(levels, getEntry(name).isRevoked));
    }
    if (getEntry(name).isRevoked) {
      throw new IllegalArgumentException(
          describeName(name) + " is revoked; issue a certificate with another name");
    }
    levels.put(namespace, level);
    Limits.checkLimit("count of the grants of one name", levels.size(), MAX_GRANT_COUNT_PER_NAME);
    AccessList result = withEntry(name, new Entry(levels, false));
    Limits.checkLimit(
        "size in bytes of all grants", result.encodeToBytes().length, MAX_ENCODED_BYTES);
    return result;
  }

  /** The size limit does not apply, because a leaked key must always be revocable. */
  public AccessList withRevocation(String name, boolean isRevoked) {
    checkName(name);
    Entry entry = getEntry(name);
    if (entry.isRevoked == isRevoked) {
      return this;
    }
    Map<String, Entry> entries = new TreeMap<>(entriesByName);
    entries.put(name, new Entry(entry.levelsByNamespace, isRevoked));
    // A readmitted name that has never had a grant is again restricted by its first one.
    entries.remove(name, Entry.UNRESTRICTED);
    return new AccessList(entries);
  }

  private AccessList withEntry(String name, Entry entry) {
    Map<String, Entry> entries = new TreeMap<>(entriesByName);
    entries.put(name, entry);
    return new AccessList(entries);
  }

  private static void checkName(String name) {
    ArgumentChecks.checkRange("the length of the name", name.length(), 1, MAX_NAME_LENGTH);
  }

  private static void checkNamespace(String namespace) {
    if (!namespace.equals(ALL_NAMESPACES)
        && Key.of(namespace, new byte[0], new byte[0]).isInReservedNamespace()) {
      throw new IllegalArgumentException(
          "only a grant for all namespaces covers the reserved "
              + FeedNamespaces.describeNamespace(namespace));
    }
  }

  /** Returns a phrase for error messages and logs, in printable ASCII. */
  public static String describeName(String name) {
    return "the name " + PrintableText.quoteBytes(name.getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(entriesByName.size());
    entriesByName.forEach(
        (name, entry) -> {
          writer.writeString(name);
          writer.writeVarLong(entry.levelsByNamespace.size());
          entry.levelsByNamespace.forEach(
              (namespace, level) -> {
                writer.writeString(namespace);
                writer.writeEnum(level);
              });
          writer.writeBoolean(entry.isRevoked);
        });
  }

  public static AccessList decode(BinaryReader reader) {
    return new AccessList(decodeMap(reader, AccessList::decodeEntry));
  }

  private static Entry decodeEntry(BinaryReader reader) {
    return new Entry(
        decodeMap(reader, element -> element.readEnum(AccessLevel.values())), reader.readBoolean());
  }

  private static <V> Map<String, V> decodeMap(
      BinaryReader reader, Function<BinaryReader, V> valueDecoder) {
    Map<String, V> map = new TreeMap<>();
    reader
        .readList(element -> Map.entry(element.readString(), valueDecoder.apply(element)))
        .forEach(entry -> map.put(entry.getKey(), entry.getValue()));
    return map;
  }
}
