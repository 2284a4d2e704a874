# A cluster's identity comes from the configuration

**Problem.** Two reproductions on unchanged processes of `678d0f45` showed commits in the wrong cluster.

- A connect string listed three stopped nodes of one cluster and one node of another. `get` reported a committed key as absent, and `put` committed to the other cluster.
- A node started empty while its contacts were stopped, and joined a former cluster whose member had sent it a map. A client that listed only the current cluster's addresses then read and wrote the former one.

Four earlier fixes ([1](bugs/silent-seed-of-another-cluster.md), [2](bugs/silent-seed-beside-a-missing-node.md), [3](bugs/silent-seed-among-aliases.md),
[4](bugs/empty-node-joins-former-cluster.md)) had classified silent addresses, counted answers and waited 100 or 500 ms. None could work: a stopped cluster and a stale address
send the same bytes, and so do a former cluster and the survivors of a node's own.

## Options

| Option | Result |
|---|---|
| Require `cluster-id` everywhere | Closes every case, but breaks every connect string and every replaced disk of today. Not built |
| **An id decides. Without one, every listed address must belong to the answering cluster** | Chosen. `ClusterSelector` is the one implementation, for clients and nodes |
| The same, and take the first cluster that passes, even if a second one answers | Designed first, and rejected. A stale string passes for an old cluster that still runs on one listed address, while the others answer for its successor. `678d0f45` refused that |
| Wait for each listed member, to find such a second cluster | One dead machine would delay each connect, and silence would decide again. Not built |

A client therefore asks up to eight addresses at once, and awaits no member. A second cluster among the replies still closes the session. A node acts on a
selection only at its next poll, 100 ms later, so it has the other answers to the first poll by then. Both only add refusals; the guarantee rests on neither.
With real processes, and a second cluster at the address of a stopped member, 20 of 20 `put` commands, 5 of 5 proxies and 3 of 3 joining nodes exited with the mismatch.

## What verifies an address

- **The map**, which has the addresses of present and removed nodes.
- **Name resolution**, so that a string of IP addresses works while a machine is dead.
- **An answer for the same cluster**, which covers proxies, Unix sockets and forwarded ports.
- **The founding record.** Releases before `678d0f45` recorded no removal. Each node adds the removed initial nodes to its map, which needed no new format. The address
  of a later node that such a release removed is lost. The map shows how many there were, but excusing that many addresses had [already failed](bugs/silent-seed-beside-a-missing-node.md).

## A map from a member

Without an id, an empty node no longer polls the sender, even if that map lists all its contacts: a former cluster at the same addresses does too. The map still makes the
node refuse `init`, which can only prevent a second cluster, and the node logs the flag that would let it join.

## Cost

- A node that loses its disk while none of its contacts has the cluster needs `--cluster-id`. So does a string with a stopped proxy or an address that never was a member.
- A silent member no longer delays a connect. In `ClusterIdTest`, all connects end within 5 ms of simulated time with two of three members silent; they took 500 ms.
- Two clusters that both list every configured address cannot be separated without an id.

## A regression of `cluster start`

An independent test found that a directory of `54dd0cf3` whose fourth node had been removed no longer started. `cluster start` asked for the id with the addresses of
all nodes, and that release had not recorded the removed one. It now asks one running node at a time. The test's script passes. `LocalClusterTest` recreates that state with one process.

The simulator's membership faults give each node a cluster id with a probability of one half. After the faults, its operator adds the id only where the rule above requires it.
