package io.intervalkv.client;

import io.intervalkv.protocol.AttemptId;
import java.util.HexFormat;

/** Identifies one commit attempt. Any process can parse the text form and query the outcome. */
public record TransactionId(long clusterId, AttemptId attemptId) {
  private static final AttemptId PLACEHOLDER = new AttemptId(0, 0, 0);

  /**
   * Returns the id that stands for the attempts of all calls with one idempotency key. Only a
   * repetition of the request can determine their outcome, so {@link Database#getOutcome} fails. It
   * also stands for the transactions of a derived stage, which the client does not know.
   */
  public static TransactionId createPlaceholder(long clusterId) {
    return new TransactionId(clusterId, PLACEHOLDER);
  }

  /** Returns whether this id is from {@link #createPlaceholder}. */
  public boolean isPlaceholder() {
    return attemptId.equals(PLACEHOLDER);
  }

  /** Parses the result of {@link #toString}. */
  public static TransactionId parse(String text) {
    if (!text.matches("\\p{XDigit}{16}-[0-7]\\p{XDigit}{15}-\\p{XDigit}{16}-\\p{XDigit}{8}")) {
      throw new IllegalArgumentException(
          "transaction id \""
              + text
              + "\" is not 16, 16, 16 and 8 hexadecimal digits separated by hyphens,"
              + " with a non-negative second field");
    }
    String[] fields = text.split("-", -1);
    return new TransactionId(
        HexFormat.fromHexDigitsToLong(fields[0]),
        new AttemptId(
            HexFormat.fromHexDigitsToLong(fields[1]),
            HexFormat.fromHexDigitsToLong(fields[2]),
            HexFormat.fromHexDigits(fields[3])));
  }

  @Override
  public String toString() {
    return attemptId.formatWithCluster(clusterId);
  }
}
