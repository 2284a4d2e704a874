package io.intervalkv.server.loop;

/** Counts the memory of the intents that the leaders of one event loop have granted. */
public final class IntentBudget {
  private final long maxBytes;
  private long usedBytes;

  public IntentBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  public boolean isExhausted() {
    return usedBytes >= maxBytes;
  }

  public void addBytes(long bytes) {
    usedBytes += bytes;
  }

  public void releaseBytes(long bytes) {
    usedBytes -= bytes;
  }
}
