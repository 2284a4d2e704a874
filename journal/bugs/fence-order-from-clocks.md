# Clocks decided whether a call began before a fence

An independent tester delayed the first read of an idempotent call, and let another call with its key fail definitely. After a suspension of the first machine, or a
forward step of the nodes' clocks, the first call committed. Conversely, a distant client's repetition was refused with the false claim that it had begun before the fence.

**Cause.** The start of a call was estimated after its first read, as the cluster time minus the locally measured duration.

**Fix.** When a call begins, it fixes which fence precedes it: the one of its key that the session has already written or read (`KnownFences`). Any later fence ends it with
`UnsettledRequestException`, and becomes known, so the next repetition runs. The session's version no longer counts, since it may come from a node with a fast clock.

**No rule can always run the first repetition.** Take an idle session whose machine is suspended while the fence commits. A call that begins just before the suspension and one
that begins just after it read the same clocks and exchange the same messages. The first must not commit, so neither may. The message now says "possibly".

A caller that connects for each repetition knows no fence. [A logged time](fence-order-from-cluster-time.md) lets it commit.

**Cost.** The first repetition in another session or gateway gets an unknown outcome.

**Tests.** `FenceOrderTest` and `KnownFencesTest`.
