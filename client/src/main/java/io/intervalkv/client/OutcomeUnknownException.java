package io.intervalkv.client;

/**
 * The transaction may have committed. If it has an idempotency key, repeat the request. Otherwise
 * call {@link Database#getOutcome} before repeating it.
 */
public sealed class OutcomeUnknownException extends DatabaseException
    permits UnsettledRequestException {
  private final transient TransactionId transactionId;

  public OutcomeUnknownException(TransactionId transactionId, String detail) {
    super(
        transactionId.isPlaceholder()
            ? "the outcome is unknown; repeat the request if it has an idempotency key: " + detail
            : "the outcome of transaction " + transactionId + " is unknown: " + detail);
    this.transactionId = transactionId;
  }

  public TransactionId getTransactionId() {
    return transactionId;
  }
}
