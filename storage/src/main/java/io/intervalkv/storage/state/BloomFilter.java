package io.intervalkv.storage.state;

import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * A set of hashes with false positives and without false negatives. It grows by adding a larger
 * layer, so it needs no estimate of its size. All bits of a hash are in one word of a layer, so an
 * access costs one cache miss per layer.
 */
final class BloomFilter {
  /** A full layer has about 1% of false positives. */
  private static final int HASHES_PER_WORD = 5;

  private static final int BITS_PER_HASH = 5;
  private static final int GROWTH_FACTOR = 8;

  private final LongSupplier maxBytes;

  /** Only the last layer changes. */
  private long[][] layers;

  private int wordCount;
  private long lastLayerHashCount;

  BloomFilter(long initialBytes, LongSupplier maxBytes) {
    this.maxBytes = maxBytes;
    wordCount = toWordCount(initialBytes);
    layers = new long[][] {new long[wordCount]};
  }

  private static int toWordCount(long bytes) {
    return Math.clamp(bytes / Long.BYTES, 1, 1 << 27);
  }

  /** Never fails: the share of false positives rises while {@link #isFull} holds. */
  void addHash(int hash) {
    long[] words = layers[layers.length - 1];
    int index = computeIndex(hash, words);
    long word = words[index];
    long newWord = word | computeMask(hash);
    words[index] = newWord;
    lastLayerHashCount += newWord == word ? 0 : 1;
    if (isFull()) {
      addLayer();
    }
  }

  /** Loads the word that {@link #addHash} changes into the CPU cache. */
  void prefetchWord(int hash, ArrayPrefetcher prefetcher) {
    long[] words = layers[layers.length - 1];
    prefetcher.loadElement(words, computeIndex(hash, words));
  }

  boolean mayContainHash(int hash) {
    long mask = computeMask(hash);
    boolean isFound = false;
    for (long[] words : layers) {
      isFound |= (words[computeIndex(hash, words)] & mask) == mask;
    }
    return isFound;
  }

  private static int computeIndex(int hash, long[] words) {
    return (int) ((Integer.toUnsignedLong(hash) * words.length) >>> Integer.SIZE);
  }

  private static long computeMask(int hash) {
    long bits = hash * 0x9E3779B97F4A7C15L;
    long mask = 0;
    for (int index = 1; index <= BITS_PER_HASH; index++) {
      // A shift uses the lowest 6 bits of its distance.
      mask |= 1L << (bits >>> (Long.SIZE - 6 * index));
    }
    return mask;
  }

  boolean isFull() {
    return lastLayerHashCount >= (long) HASHES_PER_WORD * layers[layers.length - 1].length;
  }

  /** Has no effect unless {@link #maxBytes} has room for a layer as large as the last one. */
  private void addLayer() {
    int lastWordCount = layers[layers.length - 1].length;
    long newWordCount =
        Math.min(
            (long) GROWTH_FACTOR * lastWordCount, toWordCount(maxBytes.getAsLong()) - wordCount);
    if (newWordCount >= lastWordCount) {
      layers = Arrays.copyOf(layers, layers.length + 1);
      layers[layers.length - 1] = new long[(int) newWordCount];
      wordCount += (int) newWordCount;
      lastLayerHashCount = 0;
    }
  }

  long getSizeBytes() {
    return (long) wordCount * Long.BYTES;
  }
}
