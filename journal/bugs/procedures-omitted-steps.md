# The procedure for a leaked key omitted a step

**Found by** an independent tester, who followed it as written. The omitted holder's session through a proxy still committed.

**Cause.** Only nodes and gateways were restarted.

**Fix.** The step restarts proxies too.

**Test.** No code changed, so none in CI. The tester's script passes with a restart of the proxy.

**Cost.** One more step.

The procedure for a lost majority showed [another bug](empty-node-joins-former-cluster.md).
