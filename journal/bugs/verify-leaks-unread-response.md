# `verify` leaked the buffer of an unread gateway response

**Found by** Netty's leak detector, in two [long runs](../runs-on-separate-machines.md). The cause below reproduces a leak in a test; those runs were not repeated.

**Cause.** gRPC runs the callbacks of a blocking call only within that call's methods. `GatewayStream.close` cancelled the call and never used it again. A response
that no request awaited, such as the error for a timeout, stayed in the callback queue with its buffer.

**Fix.** After the cancellation, `close` reads until the call has ended.

**Test.** `GatewayStreamTest`. Without the fix, 512 bytes of its allocator stay in use.
