# The Node.js example ignored a renewed certificate

**Found by** an independent tester. After the three steps of an authority rotation, all calls of a running session failed from its next connection on.

**Cause.** `Session` read its TLS directory once.

**Fix.** A call that finds its channel unconnected rereads the files, and replaces the channel if they have changed and are valid. The file watcher of grpc-js
was not used: it is experimental, and drops its credentials while a file is invalid.

The first version checked only the syntax. A second tester showed that it replaced working credentials with expired ones, or with those of another authority.

**Test.** `examples/node/tls.test.js` fails without the fix. The tester's script passes with it.

**Cost.** Three file reads for each call on an unconnected channel. Not measured.
