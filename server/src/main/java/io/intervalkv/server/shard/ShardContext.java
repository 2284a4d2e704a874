package io.intervalkv.server.shard;

import io.intervalkv.server.loop.IntentBudget;
import io.intervalkv.server.loop.ParticipantMonitor;
import io.intervalkv.server.loop.ProposalScheduler;
import io.intervalkv.server.loop.RowCache;
import io.intervalkv.server.statemachine.LoopContext;

/** What an event loop provides to its data shards, in addition to a {@link LoopContext}. */
public interface ShardContext extends LoopContext {
  public RowCache getRowCache();

  public IntentBudget getIntentBudget();

  public ParticipantMonitor getParticipantMonitor();

  public ProposalScheduler getProposalScheduler();

  /** Reports a time that every data shard has logged, and below which none will vote. */
  public void raiseMinPreferredVersion(long version);
}
