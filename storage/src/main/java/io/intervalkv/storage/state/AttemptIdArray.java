package io.intervalkv.storage.state;

import io.intervalkv.protocol.AttemptId;
import java.util.Arrays;

/** An array of ids without an object per element. */
final class AttemptIdArray {
  private static final int CREATION_FIELD = 0;
  private static final int NONCE_FIELD = 1;
  private static final int HOME_FIELD = 2;
  private static final int FIELD_COUNT = 3;

  private long[] fields;

  AttemptIdArray(int length) {
    fields = new long[FIELD_COUNT * length];
  }

  /** Grows the array if {@code index} is its length. */
  void setId(int index, long creationMicros, long nonce, int homePosition) {
    int offset = FIELD_COUNT * index;
    if (offset == fields.length) {
      fields = Arrays.copyOf(fields, 2 * offset);
    }
    fields[offset + CREATION_FIELD] = creationMicros;
    fields[offset + NONCE_FIELD] = nonce;
    fields[offset + HOME_FIELD] = homePosition;
  }

  void prefetchIds(ArrayPrefetcher prefetcher, int idCount) {
    prefetcher.loadLongs(fields, FIELD_COUNT * idCount);
  }

  long getCreationMicros(int index) {
    return fields[FIELD_COUNT * index + CREATION_FIELD];
  }

  long getNonce(int index) {
    return fields[FIELD_COUNT * index + NONCE_FIELD];
  }

  int getHomePosition(int index) {
    return (int) fields[FIELD_COUNT * index + HOME_FIELD];
  }

  AttemptId getId(int index) {
    return new AttemptId(getCreationMicros(index), getNonce(index), getHomePosition(index));
  }
}
