package io.intervalkv.verification.load;

import io.intervalkv.client.Value;
import io.intervalkv.protocol.Key;
import java.io.IOException;
import java.util.function.BiConsumer;

/** All rows of a cluster at one version. */
interface RowSource {
  void visitRows(BiConsumer<Key, Value> visitor) throws IOException;
}
