# A graceful shutdown broke running calls of the Node.js example

**Found by** an independent tester. After SIGTERM of the gateway, a running transaction ended with an unknown outcome.

**Cause.** After a GOAWAY, the next keepalive ping of grpc-js fails, and the library drops the connection.

**Fix.** The example sends no pings. It detects a paused gateway with empty `GetOutcome` requests.

**Test.** `reservations.test.js`: "a transaction commits while its gateway shuts down gracefully".
