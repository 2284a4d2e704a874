package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.server.shard.concurrency.IntentLease;
import io.intervalkv.server.shard.concurrency.KeyState;
import java.util.ArrayList;
import java.util.List;

/** The intents of one attempt on one shard. Only the {@link IntentTable} modifies them. */
final class IntentOwner extends IntentLease {
  /** Pinned. Other owners may have taken over the intents of some. */
  final List<KeyState> states = new ArrayList<>(2);

  List<ScanRange> ranges = List.of();
  long connectionId;

  /** The requests that are queued for an intent. */
  int queuedRequestCount;

  boolean isReleased;

  IntentOwner(IntentClaim claim) {
    super(claim.ownerId(), claim.startMicros());
  }
}
