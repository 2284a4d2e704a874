package io.intervalkv.client;

/** The transaction may have committed. Call {@link Database#getOutcome} before repeating it. */
public final class OutcomeUnknownException extends DatabaseException {
  private final transient TransactionId transactionId;

  public OutcomeUnknownException(TransactionId transactionId, String detail) {
    super("the outcome of transaction " + transactionId + " is unknown: " + detail);
    this.transactionId = transactionId;
  }

  public TransactionId getTransactionId() {
    return transactionId;
  }
}
