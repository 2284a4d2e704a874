package io.intervalkv.transport.routing;

import org.jspecify.annotations.Nullable;

/** Assigns request ids, and finds pending requests by the low bits of their id. */
final class RequestTable {
  private static final int MAX_REQUEST_COUNT = 256 * 1024;
  private static final long MAX_BYTES = 512L * 1024 * 1024;

  private @Nullable PendingRequest[] slots = new PendingRequest[64];
  private long lastRequestId;
  private int requestCount;
  private long totalBytes;

  /** Returns whether only the reserve is left, which adds a quarter to the capacity. */
  boolean isUsingReserve() {
    return requestCount >= MAX_REQUEST_COUNT || totalBytes >= MAX_BYTES;
  }

  boolean isFull() {
    return requestCount >= MAX_REQUEST_COUNT / 4 * 5 || totalBytes >= MAX_BYTES / 4 * 5;
  }

  int getRequestCount() {
    return requestCount;
  }

  boolean isEmpty() {
    return requestCount == 0;
  }

  /** Returns an unused id whose slot is free. */
  long allocateRequestId() {
    if (requestCount * 2 >= slots.length) {
      // Ids that differ in their low bits still do so with one more bit.
      @Nullable PendingRequest[] oldSlots = slots;
      slots = new PendingRequest[oldSlots.length * 2];
      for (PendingRequest request : oldSlots) {
        if (request != null) {
          slots[getSlotIndex(request.requestId)] = request;
        }
      }
    }
    do {
      lastRequestId++;
    } while (slots[getSlotIndex(lastRequestId)] != null);
    return lastRequestId;
  }

  void addRequest(PendingRequest request) {
    slots[getSlotIndex(request.requestId)] = request;
    requestCount++;
    totalBytes += request.sizeBytes;
  }

  @Nullable PendingRequest findRequest(long requestId) {
    PendingRequest request = slots[getSlotIndex(requestId)];
    return request != null && request.requestId == requestId ? request : null;
  }

  void removeRequest(PendingRequest request) {
    slots[getSlotIndex(request.requestId)] = null;
    requestCount--;
    totalBytes -= request.sizeBytes;
  }

  private int getSlotIndex(long requestId) {
    return (int) requestId & (slots.length - 1);
  }
}
