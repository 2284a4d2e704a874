package io.intervalkv.server.metrics;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Request;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The keys that one event loop is asked to read and write, and its conflicts, by shard, by
 * namespace and by principal. It can also hold the sums for a node. Not thread-safe.
 */
public final class LoadCounters {
  /** Clients choose these names, so further ones share the label {@link #OTHER_LABEL}. */
  public static final int MAX_NAME_COUNT = 64;

  /** No namespace of an application has this name. */
  public static final String OTHER_LABEL = Key.RESERVED_NAMESPACE_PREFIX + "other";

  private static final int MAX_LABEL_LENGTH = 120;

  /** The totals of one shard, namespace or principal. */
  public static final class Load {
    public long readCount;
    public long writeCount;
    public long conflictCount;

    private void addLoad(Load other) {
      readCount += other.readCount;
      writeCount += other.writeCount;
      conflictCount += other.conflictCount;
    }

    private void addKeys(int newReadCount, int newWriteCount) {
      readCount += newReadCount;
      writeCount += newWriteCount;
    }
  }

  private final Map<String, Load> loadsByNamespace = new HashMap<>();
  private final Map<String, Load> loadsByPrincipal = new HashMap<>();
  private @Nullable Load[] loadsByShardId = new Load[0];

  // A key of each of the first namespaces, so that a count decodes and allocates nothing.
  private final Key[] namespaceKeys = new Key[MAX_NAME_COUNT];
  private final Load[] namespaceLoads = new Load[MAX_NAME_COUNT];
  private int namespaceCount;

  /**
   * Counts a read, a scan, whose page counts as one key, or a prepare.
   *
   * @param shardId that of a shard in the cluster map
   */
  public void countRequest(int shardId, String principal, Request request) {
    int readCount = 0;
    int writeCount = 0;
    if (request instanceof Request.Read read) {
      readCount = read.keys().size();
      for (int index = 0; index < readCount; index++) {
        getNamespaceLoad(read.keys().get(index)).readCount++;
      }
    } else if (request instanceof Request.Prepare prepare) {
      for (int index = 0; index < prepare.accesses().size(); index++) {
        KeyAccess access = prepare.accesses().get(index);
        if (access.isWrite() || access.add() != null) {
          writeCount++;
          getNamespaceLoad(access.key()).writeCount++;
        }
      }
    } else if (request instanceof Request.Scan scan) {
      readCount = 1;
      getNamespaceLoad(scan.range().partition()).readCount++;
    }
    getShardLoad(shardId).addKeys(readCount, writeCount);
    getNamedLoad(loadsByPrincipal, principal).addKeys(readCount, writeCount);
  }

  /** Counts a request that was rejected or refused because of {@code key}. */
  public void countConflict(int shardId, String principal, Key key) {
    getShardLoad(shardId).conflictCount++;
    getNamespaceLoad(key).conflictCount++;
    getNamedLoad(loadsByPrincipal, principal).conflictCount++;
  }

  void addCounters(LoadCounters other) {
    other.getLoadsByShardId().forEach((shardId, load) -> getShardLoad(shardId).addLoad(load));
    addLoads(other.loadsByNamespace, loadsByNamespace);
    addLoads(other.loadsByPrincipal, loadsByPrincipal);
  }

  public Map<Integer, Load> getLoadsByShardId() {
    Map<Integer, Load> loads = new HashMap<>();
    for (int shardId = 0; shardId < loadsByShardId.length; shardId++) {
      Load load = loadsByShardId[shardId];
      if (load != null) {
        loads.put(shardId, load);
      }
    }
    return loads;
  }

  public Map<String, Load> getLoadsByNamespace() {
    return loadsByNamespace;
  }

  /** The name is empty for clients without a certificate. */
  public Map<String, Load> getLoadsByPrincipal() {
    return loadsByPrincipal;
  }

  /** Applies no limit, because a total that moved to another label would look like a reset. */
  private static void addLoads(Map<String, Load> source, Map<String, Load> target) {
    source.forEach((name, load) -> target.computeIfAbsent(name, _ -> new Load()).addLoad(load));
  }

  private Load getShardLoad(int shardId) {
    if (shardId >= loadsByShardId.length) {
      loadsByShardId = Arrays.copyOf(loadsByShardId, shardId + 1);
    }
    Load load = loadsByShardId[shardId];
    if (load == null) {
      load = new Load();
      loadsByShardId[shardId] = load;
    }
    return load;
  }

  private Load getNamespaceLoad(Key key) {
    for (int index = 0; index < namespaceCount; index++) {
      if (key.isInSameNamespace(namespaceKeys[index])) {
        return namespaceLoads[index];
      }
    }
    Load load = getNamedLoad(loadsByNamespace, key.getNamespace());
    if (namespaceCount < MAX_NAME_COUNT) {
      namespaceKeys[namespaceCount] = key;
      namespaceLoads[namespaceCount++] = load;
    }
    return load;
  }

  private static Load getNamedLoad(Map<String, Load> loads, String name) {
    Load load = loads.get(name);
    if (load != null) {
      return load;
    }
    boolean hasOwnLabel = loads.size() < MAX_NAME_COUNT && name.length() <= MAX_LABEL_LENGTH;
    return loads.computeIfAbsent(hasOwnLabel ? name : OTHER_LABEL, _ -> new Load());
  }
}
