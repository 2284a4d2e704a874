package io.intervalkv.storage.state;

/** A reusable reference to one version of a row, whose key and value are parts of other arrays. */
final class RowSlice {
  private static final byte[] NO_BYTES = {};

  final EncodedKey key = new EncodedKey();
  long version;
  long previousVersion;
  byte[] valueArray = NO_BYTES;
  int valueOffset;

  /** {@link StoredRow#ABSENT} for a tombstone. */
  int valueLength;

  void setValue(byte[] array, int offset, int length) {
    valueArray = array;
    valueOffset = offset;
    valueLength = length;
  }
}
