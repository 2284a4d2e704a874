package io.intervalkv.transport.routing;

import java.util.Iterator;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * Requests in the order of their arrival, linked through their own fields, so that adding and
 * removing one neither allocates nor hashes. A request is in at most one list.
 */
final class PendingRequestList implements Iterable<PendingRequest> {
  private @Nullable PendingRequest first;
  private @Nullable PendingRequest last;
  private int requestCount;

  int getRequestCount() {
    return requestCount;
  }

  boolean isEmpty() {
    return first == null;
  }

  void addRequest(PendingRequest request) {
    request.previous = last;
    if (last == null) {
      first = request;
    } else {
      last.next = request;
    }
    last = request;
    requestCount++;
  }

  /** Has no effect if {@code request} has been removed already. */
  void removeRequest(PendingRequest request) {
    PendingRequest previous = request.previous;
    PendingRequest next = request.next;
    if (previous != null) {
      previous.next = next;
    } else if (request.equals(first)) {
      first = next;
    } else {
      return;
    }
    if (next == null) {
      last = previous;
    } else {
      next.previous = previous;
    }
    request.previous = null;
    request.next = null;
    requestCount--;
  }

  /** The request that the iterator returned last may be removed during the iteration. */
  @Override
  public Iterator<PendingRequest> iterator() {
    return new Iterator<>() {
      private @Nullable PendingRequest nextRequest = first;

      @Override
      public boolean hasNext() {
        return nextRequest != null;
      }

      @Override
      public PendingRequest next() {
        PendingRequest request = nextRequest;
        if (request == null) {
          throw new NoSuchElementException();
        }
        nextRequest = request.next;
        return request;
      }
    };
  }
}
