package io.intervalkv.verification.load;

import io.intervalkv.client.ReadView;
import io.intervalkv.client.ScanPage;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/** Reads through the Java client. */
class ClientReads implements ReadCalls {
  private final ReadView view;

  ClientReads(ReadView view) {
    this.view = view;
  }

  @Override
  public List<VersionedValue> readValues(List<Key> keys) {
    return view.getAllVersioned(keys);
  }

  @Override
  public Iterator<List<VersionedValue>> scanPages(
      Key partition, int pageRowCount, boolean isReverse) {
    return new Iterator<>() {
      private Optional<ScanQuery> nextQuery =
          Optional.of(ScanQuery.of(partition).withLimit(pageRowCount).withReverse(isReverse));

      @Override
      public boolean hasNext() {
        return nextQuery.isPresent();
      }

      @Override
      public List<VersionedValue> next() {
        ScanPage page = view.scan(nextQuery.orElseThrow());
        nextQuery = page.continuation();
        return page.rows();
      }
    };
  }
}
