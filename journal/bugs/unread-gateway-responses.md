# Unread gateway responses

An audit left a 4 MB response unread on 16 streams, and the gateway refused other large reads until they were cancelled. The gateway did end each call
at its timeout. But HTTP/2 queues trailers behind data that waits for the caller's window, so the stream, its buffers and its account stayed.

| Option | Result |
|---|---|
| Release the account at the timeout | Not built: the bytes would stay, outside any budget |
| Make the marshaller throw, which cancels the stream | Not built: it logs a stack trace, and is not possible after the call is closed |
| Cancel the call's parent `Context` with a `TimeoutException` | Chosen. `ServerImpl` resets a stream whose context ends with `DEADLINE_EXCEEDED`, and a stream tracer may supply that parent |

The reset comes 1 s after the later of the call's timeout and its last response. A caller that half-closes its stream and reads slowly therefore keeps its whole
timeout. A reset can hide a `committed` response, like any broken stream, and `GetOutcome` resolves that.

Netty fails each queued frame of a reset stream, and gRPC logs each failure with a stack trace. It does the same for an oversized request.
A filter on three loggers drops the first kind, and turns the other errors of callers into one line a second. The first test of the cancellation passed
without the filter, probably because it cancelled before the response was queued. It now cancels a finished call.

With real processes, `-Xmx512m`, 16 streams and a caller's window of 1 MiB, 0.1.0 still refused a large read after the timeout and logged 32 stream errors.
The new gateway served it and logged none. With the caller's default, self-tuning window, one run of 0.1.0 did not show the fault.

## A paused gateway in the Node.js example

Keepalive pings detect a pause only on an established connection. The kernel of a paused process still accepts new ones, and grpc-js then stays in
`CONNECTING`. The example now also cancels a call whose channel is in that state after 2 s. A deadline for each response was rejected, because a read may wait for a contended
key for the whole timeout. All three tests, with a pause before the connection, the read and the commit, failed with the old example.
