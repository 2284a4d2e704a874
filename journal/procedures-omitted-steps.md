# Two procedures omitted a step

**Found by** an independent tester, who followed them as written.

| Procedure | Symptom | Cause | Fix |
|---|---|---|---|
| A leaked key | The omitted holder's session through a proxy still committed | Only nodes and gateways were restarted | The step restarts proxies too |
| A restore after a lost majority | A node of the new cluster started empty before its peers, and joined the old cluster | A machine that was down had kept its directory, and started again. Its map listed the node's address | That directory is moved before the machine's network returns |

An empty node whose contacts are all down cannot tell the old cluster from its own: both list its address, and its flags name no cluster.

**Test.** No code changed, so none in CI. The tester's scripts pass with a restart of the proxy, and without the old member.

**Cost.** One more step in each procedure.
