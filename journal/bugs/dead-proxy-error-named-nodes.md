# The error of a session whose proxy had died named only the nodes

**Found by** an independent tester. It said "Connection refused" for the address of each healthy node.

**Cause.** The router labels an error with the node that it asked. Only the socket knows that it leads to a proxy.

**Fix.** The failure of such a socket names the proxy.

**Test.** `ProxyTlsTest.namesAProxyThatHasStopped`.
