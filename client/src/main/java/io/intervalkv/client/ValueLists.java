package io.intervalkv.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/** Converts versioned values to plain ones. */
final class ValueLists {
  private ValueLists() {}

  static List<Optional<byte[]>> extractBytes(List<VersionedValue> versionedValues) {
    return extractValues(versionedValues, VersionedValue::value);
  }

  static List<OptionalLong> extractCounters(List<VersionedValue> versionedValues) {
    return extractValues(versionedValues, VersionedValue::counter);
  }

  private static <T> List<T> extractValues(
      List<VersionedValue> versionedValues, Function<VersionedValue, T> extractor) {
    List<T> values = new ArrayList<>(versionedValues.size());
    for (VersionedValue versionedValue : versionedValues) {
      values.add(extractor.apply(versionedValue));
    }
    return values;
  }
}
