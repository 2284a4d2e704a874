package io.intervalkv.client.internal.attempt;

/** What the attempts of one session have learned from their conflicts and waits. */
public record ContentionHistory(
    HotKeys hotKeys, WritePredictor writePredictor, DeferralPolicy deferralPolicy) {
  public ContentionHistory() {
    this(new HotKeys(), new WritePredictor(), new DeferralPolicy());
  }
}
