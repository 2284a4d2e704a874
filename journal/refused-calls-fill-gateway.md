# Refused calls kept the gateway full

**Found by** a developer who measured the goodput of an overloaded gateway on one core with `--max-calls 1000`, on `54dd0cf3`. Callers repeated a refused
transaction at once.

**Cause.** There are two. A refused call counted toward the limit until its stream had closed, so refused calls could exclude all others. And gRPC spends CPU on
each refused stream, which the admitted ones then lack.

**Fix.** Only admitted calls count. The second cause remains: callers must back off after `OVERLOADED`.

**Test.** `CallBudgetTest.admitsACallWhileRefusedOnesAreOpen`, which fails if all open calls count.
