# An unreachable machine was reported as "null"

**Found by** a developer, in a [run of the testers' scripts](../reproduction-runs.md) whose virtual network did not answer ARP requests.
`init` and the nodes' logs gave the reason `192.0.2.1:19201: null: /192.0.2.1:19201`. A machine that is switched off in the same subnet causes the same error.

**Cause.** For `EHOSTUNREACH` and `ENETUNREACH`, Netty's epoll transport creates a `NoRouteToHostException` without a message, and wraps it to append the address.
`Sockets.describeError` unwrapped only a `ConnectException`.

**Fix.** It unwraps every `SocketException`, and names this one `No route to host`.

**Test.** `SocketsTest`.
