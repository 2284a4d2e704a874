package io.intervalkv.server.request;

import org.jspecify.annotations.Nullable;

/** An intrusive first-in first-out list. A request removes itself when it is answered. */
public final class RequestList {
  private @Nullable InboundRequest first;
  private @Nullable InboundRequest last;
  private int size;

  public int getSize() {
    return size;
  }

  public void add(InboundRequest request) {
    request.list = this;
    request.previous = last;
    if (last == null) {
      first = request;
    } else {
      last.next = request;
    }
    last = request;
    size++;
  }

  /** Removes and returns the oldest request, or returns null if there is none. */
  public @Nullable InboundRequest pollFirst() {
    InboundRequest request = first;
    if (request != null) {
      remove(request);
    }
    return request;
  }

  void remove(InboundRequest request) {
    if (request.previous == null) {
      first = request.next;
    } else {
      request.previous.next = request.next;
    }
    if (request.next == null) {
      last = request.previous;
    } else {
      request.next.previous = request.previous;
    }
    request.list = null;
    request.previous = null;
    request.next = null;
    size--;
  }
}
