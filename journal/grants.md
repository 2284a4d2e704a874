# Grants per namespace

## Problem

An analytics certificate could delete shipments, and no log named it. Any client that knew an id could abort that transaction or release that pin. A leaked key needed a new authority.

## Where the list lives

The grants are part of the cluster map, which every event loop already has, stores and receives by gossip. A connection keeps what it has derived from the list until the map changes, so a name
without grants costs two comparisons of references for each request. A table in a data shard was the alternative: each node would need its own cache and a way to invalidate it, and an outage of that shard would stop all
applications. The price is that a backup has no grants, and that the list must stay small.

## Who owns a transaction

| Option | Verdict |
|---|---|
| Log the name with each vote | Rejected by reasoning. It adds bytes to the hottest log entry, and does not cover an outcome query that arrives before the prepare, which is how a transaction is aborted most easily |
| Keep the name in the leader's memory | Rejected for the same gap, and because a failover loses it |
| A fixed tag of the name in each id | Rejected. With 16 bits, 50 names share a tag with a probability of 2%, for good. With 24 bits, the remaining 40 are too few: 20,000 attempts a second on one counter share their creation time about 200 times a second, and would collide with 0.6% a year |
| 16 bits of each id are a hash of the name and the other 48 | Chosen. It needs no state, covers pins too, and a false match is independent for each id. The same worst case collides with 0.002% a year |

A session learns the hash of its name from the first map reply, because behind a plaintext proxy it has no certificate. Without TLS the ids stay as they were, so no simulation changed.

## The gateway

| Option | Verdict |
|---|---|
| The gateway checks its callers | Rejected. An idle gateway has an old map, so it would serve a revoked caller once more, and the nodes' logs would name the gateway |
| Each request of the shared session carries its caller | Rejected. Every path of the client would have to pass the name on, and one omission would grant all access |
| One session for each name, whose connections declare it in their first frame | Chosen. The client is unchanged, and the frame passes through a proxy |

Only a certificate with all access may declare a caller, so that gains it nothing, and gateways keep the role `client`. Allowing the intersection of two sets of grants would let a restricted
certificate claim the ids of any name.

## Idempotency rows

All applications share one namespace of rows, whose keys are digests. Overwriting another's row would let its request commit twice. Rows for each name were rejected, because the first grant would
hide a running application's earlier results. Instead a write must come with the key from which the digest derives, which every attempt reads anyway, and that key's scope must lie in a granted namespace.
A retry reads the digest alone, so reads cannot be checked that way.

At first a grant covered each scope that began with its namespace and a dot. Namespaces may contain dots, so the holders of `bins` and of `bins.premium` could both replay and write `bins.premium.book`.
Now a scope has one namespace, its part before the last dot. The longest granted prefix was rejected: it would not protect an application without grants, and one name's grant would take a scope from another.

## A revoked commit

A denial is no vote, because a copy of the request may have been served elsewhere. The client therefore forces the vote, and reports the abort. If a revoked name could not do that, each of its
writes would end as unknown after a whole timeout. So it keeps the right to resolve its own attempts.

## What the first version missed

The tests denied and allowed each call, but ran no tool under a restricted name. A benchmark under such a name, and an independent tester, found three readers of reserved namespaces: the session's probe of a shard,
`status`, and `export`, which also chose its own pin id. That id was the reason to let a grant for all namespaces cover all pins, so the exception went with the fix. `import` still needs all access.

## Cost

In a loop over 1,000 participants with one key each, with warm caches, the checks of a read, a prepare and a decision took 43, 43 and 45 ns together for a name with four grants, and 44, 19 and 13 ns for one without.
With 7.5 participants and about 200 µs of server CPU per commit (figures from the design documents), that is 0.2%. No run of a whole cluster resolves so small a difference, and none was tried.
