# Certificate checks and the role `monitor`

An audit found that the certificate which the manual issued for Prometheus could export and delete rows, that an expired certificate still
committed through the gateway, and that `certificates check` passed a chain whose intermediate expired the next day. Nothing here was timed.

## One peer check

The JDK calls a trust manager only in a full handshake. The node port and the HTTPS listener knew that, and checked the holder's dates
afterward. The gateway had its own set-up and did not. Searching for the same kind of gap found three more:

- The later check ignored intermediates, so a resumed session outlasted them on all three listeners.
- The JDK ignores the dates of a trust anchor, so an expired authority was accepted even in a full handshake.
- An open connection was never checked again.

| Option | Result |
|---|---|
| Turn resumption off | Not built: the JDK's switches are system properties, and open connections would stay unchecked |
| The earliest expiry of all certificates in `tls.crt` and `ca.crt` | Not built: wrong during a rotation, when `ca.crt` has an authority that is not the holder's |
| Build the path to each authority with `CertPathBuilder`, and keep the one that lasts longest | Chosen. It gives one `TlsIdentity` for listeners, clients, `check` and the metric |

A node's connection gets one timer, so requests cost nothing more. The price is that a cluster whose certificates all expire stops then,
and no longer at its next reconnect, which was likely to be a failover. Certificates are usually issued together, so a connection that is over two hours
from the expiry ends at a random time of the last hour. The timer is monotonic: a later jump of the wall clock does not move it.

gRPC has no public way to close one connection. The gateway therefore compares the time for each call and request, and limits a connection's age to
10 minutes, so that a renewed caller is not stuck with its old identity.

A client certificate from another tool often has a host name and no `serverAuth`, and is valid. So `check` cannot infer that a directory belongs to a
gateway, and takes `--gateway`.

## The role

`monitor` is below `client`, so certificates keep their access, and roles stay a total order. Three places assumed that every certificate was at
least a client's: the gateway checked no role, the status reply has contended keys, and `status` reads rows to list unfinished imports.

A hash of the key as a metric label was rejected: keys such as `bin/17` can be enumerated. The label is now absent without a client's certificate,
also in a cluster without TLS.

## The warm-up

It uses the node's own TLS directory. A temporary authority would also keep out the cluster's own clients, but they are trusted with more than
generated data. Its log filter marks threads with an `InheritableThreadLocal` of the filter's instance, because Netty's and the resolver's shared threads
may be created by the warm-up and outlive it.
