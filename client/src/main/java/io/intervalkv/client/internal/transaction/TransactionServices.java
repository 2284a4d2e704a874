package io.intervalkv.client.internal.transaction;

import io.intervalkv.client.internal.attempt.ContentionHistory;
import io.intervalkv.client.internal.session.Session;

/** The state that the read-write transactions of one session share. */
public final class TransactionServices {
  final Session session;
  public final ContentionHistory contention = new ContentionHistory();
  final KnownFences knownFences;
  final MinPreferredVersionQuery minPreferredVersionQuery;

  // Separate, so that the retries for an unavailable shard cannot starve those on healthy shards.
  final RetryBudget conflictBudget;
  final RetryBudget failureBudget;

  public TransactionServices(Session session) {
    this.session = session;
    this.knownFences =
        session.getOptions().isShared()
            ? KnownFences.getSharedInstance(session.getClusterId())
            : new KnownFences();
    knownFences.raiseMinPreferredVersion(session.getRouter().getInitialMinPreferredVersion());
    this.minPreferredVersionQuery = new MinPreferredVersionQuery(session, knownFences);
    this.conflictBudget = new RetryBudget(session);
    this.failureBudget = new RetryBudget(session);
  }
}
