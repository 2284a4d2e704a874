# Forming a cluster only through `init`

**Problem.** Release 0.1.0 formed a cluster whenever all initial nodes were empty. The default of `--initial-nodes` is the node itself, so one
replaced machine with the shipped configuration was enough. In the audit's reproduction (its figures), 2 of 18 reads then missed a committed key
and 4 of 18 writes went to the second cluster. [cluster-formation.md](cluster-formation.md) had rejected an `init` command because scripts
repeat it. That was a wrong comparison: the command and the rule "all initial nodes are empty" are not alternatives, and now both apply.

## Who runs the rounds

| Option | Result |
|---|---|
| `init` sets a flag on the founder | An `init` that timed out would form a cluster whenever the missing node appears, perhaps days later. Not built |
| `init` runs both rounds, and sends the founding record | The founder would have to trust and validate a map from outside, and the tested rounds would move. Not built |
| **`init` renews an authorization of 2 s, and the founder runs fresh rounds within it** | Chosen |

`init` draws the cluster id. A node that reports another id therefore belongs to an earlier cluster or to a concurrent command's, and no reply has
to arrive reliably. The request repeats a nonce of the founder's process, so a delayed frame cannot act on a wiped founder.

What remains: if all initial nodes are empty, no later member has reached them, and someone runs `init`, a new cluster forms. No node can tell
that from a first start. A `cluster-id` in the connect string keeps applications off it.

## An empty node that knows no member

It cannot find anything, so it must be found. Members already gossip with a random address of their map. An empty node now answers with epoch 0,
receives the map, and polls the sender. That needed no new message. With three nodes, random gossip misses the node in a quarter of its 5 s periods,
and a repeated `init` could use that time, so members also contact unresponsive peers once a second.

## `replicas`

Refusing at each start would stop every one-node cluster of 0.1.0, whose shipped file says `replicas=3`, and a replaced machine with that file.
So `init` and `--check` refuse, `server` refuses only a new directory with explicit initial nodes, and an existing cluster logs a warning.

## The id of a re-added machine

| Option | Result |
|---|---|
| Always wait for the metadata shard | Its restart check can need this node. Not built |
| Wait 2 s for it, on every node | Built. After a power loss of all nodes with one empty disk, shard 0 had no leader after 1 s, and `DiskFaultTest` failed |
| Never wait; discard the id if it proves obsolete | Built. A `--join` node that was removed just after its start registered again, which a new test caught |
| **Discard an obsolete id; only `--join` nodes wait 2 s first** | Chosen. Other nodes never register, so they need no wait |

The mark is an empty file, so `node.meta` keeps its format. The volume of a removed node has no mark, and still stops with exit code 8: emptying it
automatically would let an old machine displace the member that has its address now. In 2,000 random seeds, 2 took an obsolete id.

## Clients

| Option | Result |
|---|---|
| Wait for all seeds | One silent machine delays each connect until the timeout. Not built |
| Take the majority's id | A silent choice, and wrong after two of three machines were replaced. Not built |
| **Ask the other seeds after the first map, and fail on any mismatch** | Chosen. It costs one more handshake and round trip; a silent seed costs 100 ms, or 500 ms without a majority |

Both waits are guesses, not tuned. A seed that is slower than that can only cause an error in the log. With `cluster-id` there is no comparison and no wait.

## The simulator

It used to give `--join` to all nodes once the cluster had formed. Without that, and with flags that name no other node, 31 of 2,500 seeds failed,
because the final check required each non-member to stop. An empty non-member that lists no running member has no source for that fact, so
the simulated operator restarts it with `--join`, once all members have converged without it. Members could instead keep calling removed addresses, but
those may belong to anything by then. The new fault also no longer hits nodes that have not joined yet. Seeds 1 to 2,000 then passed.

## Review

A mismatch that arrived after `connect` had returned was only logged, so a pause of 100 ms decided whether a client refused or served.
The session now closes with `ClusterMismatchException`, and a gateway exits. With a real second cluster under SIGSTOP, a session failed if that cluster
resumed within 1.5 s after `connect`, and not after 3.5 s, when the connection attempt had ended. Only `cluster-id` protects against a cluster that does not answer.
