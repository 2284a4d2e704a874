package io.intervalkv.client;

/** The cluster no longer keeps the outcome. The transaction may have committed or aborted. */
public final class OutcomeExpiredException extends DatabaseException {
  public OutcomeExpiredException(TransactionId transactionId) {
    super(
        transactionId.isPlaceholder()
            ? "the id "
                + transactionId
                + " names no single transaction; with an idempotency key, repeat the request to get its outcome"
            : "the outcome of transaction " + transactionId + " is past its retention period");
  }
}
