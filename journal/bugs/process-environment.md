# Names, output and exit codes

## A host with a new address

A JVM caches a lookup for 30 s. The command sets that to 1 s, but a library must not change its application's setting, and no API bypasses the cache.

| Option | Result |
|---|---|
| Netty's DNS resolver | Not built: it ignores the system's and the JVM's name services |
| IP addresses in the cluster map | Not built: it needs the metadata shard, and a node behind NAT does not know its address |
| After a failure, ask a connected node to resolve the name | Chosen. The node resolves only members' names, and the handshake detects a wrong answer |

If all nodes move at once, an application still waits for its own cache. The review also found that one blocked lookup could take all four resolver
threads, that only a name's first address was tried, and that an outage of the name service prevented reconnects.

## A full log pipe

A queue behind `System.err` covers Java, but the JVM writes its own messages directly. With `-Xlog:async` and a full pipe, `halt`, `exit` and
`ExitOnOutOfMemoryError` all still hung. A relay process would deliver the last lines after the node's exit. So the node reopens its pipes through
`/proc/self/fd` with `O_NONBLOCK`, which does not affect other processes that inherited them. A socket gets the flag directly.

## Exit code 1

No option changes the code of a JVM that fails to start. A launcher that stays as the parent would hide the node's process id, and leave a writing
command running after a SIGKILL. So it first runs `java --dry-run` (74 ms for an empty class), and then replaces itself. Only `get`, which writes nothing,
runs as a child; that also covers a JVM that runs out of native memory later.
