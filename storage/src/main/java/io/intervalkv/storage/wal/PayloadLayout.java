package io.intervalkv.storage.wal;

/**
 * Names the compressible fields in the payloads of one group. It affects only the size of the log:
 * the compression is lossless for any fields, and its reversal does not need the layout.
 */
public interface PayloadLayout {
  /** Receives fields that do not overlap, in the order of their offsets. */
  interface FieldVisitor {
    /** Receives a big-endian {@code long} that is often small, or near the payload's first one. */
    void visitNumber(int offset);

    /** Receives bytes that often resemble the previous ones with the same {@code keyHash}. */
    void visitValue(int keyHash, int offset, int length);
  }

  /** Must accept any {@code payload}, and may omit any field. */
  void visitFields(byte[] payload, FieldVisitor visitor);
}
