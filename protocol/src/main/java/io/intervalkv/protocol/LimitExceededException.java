package io.intervalkv.protocol;

/** A key, a value or a transaction is larger than {@link Limits} allows. */
public final class LimitExceededException extends IllegalArgumentException {
  public LimitExceededException(String quantity, long actual, long limit) {
    super(quantity + " is " + actual + ", but the limit is " + limit);
  }
}
