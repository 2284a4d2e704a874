package io.intervalkv.client;

/** The cluster no longer keeps the outcome. The transaction may have committed or aborted. */
public final class OutcomeExpiredException extends DatabaseException {
  public OutcomeExpiredException(TransactionId transactionId) {
    super("the outcome of transaction " + transactionId + " is past its retention period");
  }
}
