package io.intervalkv.client.internal;

import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.message.ReadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One call of a get method. */
final class ReadCall {
  final KeyEntry[] entries;

  /** Filled at the call for the transaction's own writes, and at completion for the other keys. */
  final @Nullable VersionedValue[] values;

  final CompletableFuture<List<VersionedValue>> result = new CompletableFuture<>();

  ReadCall(int keyCount) {
    entries = new KeyEntry[keyCount];
    values = new VersionedValue[keyCount];
  }

  static Optional<byte[]> copyValue(byte @Nullable [] value) {
    return value == null ? Optional.empty() : Optional.of(TaggedValues.decodeByteString(value));
  }

  /** Takes the values from the entries, and marks those as shown. */
  List<VersionedValue> showValues() {
    List<VersionedValue> shownValues = new ArrayList<>(values.length);
    for (int index = 0; index < values.length; index++) {
      VersionedValue value = values[index];
      if (value == null) {
        ReadResult read = Objects.requireNonNull(entries[index].read);
        entries[index].isShown = true;
        value =
            new VersionedValue(
                copyValue(read.value()),
                read.writeVersion(),
                read.validFrom(),
                read.validThrough());
      }
      shownValues.add(value);
    }
    return shownValues;
  }
}
