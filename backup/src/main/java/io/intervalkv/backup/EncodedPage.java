package io.intervalkv.backup;

import java.nio.ByteBuffer;

/** The bytes to append to an output file, and its {@link FileSummary#checksum} afterward. */
record EncodedPage(ByteBuffer bytes, long checksum) {}
