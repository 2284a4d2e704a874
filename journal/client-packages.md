# The client's packages

## Problem

`client.internal` was one package of 76 classes, 28 of them in one cycle (figures of the design review). `Session` created and returned every shared object, so everything depended on everything.
The steps of a commit were spread over `Attempt` and `AttemptCommit`, in no order.

## Decision

Nine packages in a fixed order, which `ArchitectureTest` checks. Three changes removed the cycles between them:

| Cycle | Change |
|---|---|
| `Session` held the retry budgets, fences and hot keys | They moved up, to `TransactionServices` and `ContentionHistory` |
| The commit classes used `Attempt`, which started them | `AttemptState` holds what reads and the commit share, and `AttemptCommit` has all steps |
| `ClientFuture` took a `Session` | The session creates its futures |

`Session` extends `SessionLoop`. Composition would have changed several hundred call sites for no gain in the direction of dependencies.

## Cost

Classes of different packages need public members, and imports. The move added about 280 lines, and a helper for single requests removed 89. The aim of 2,000 lines below the 13,222 of
`678d0f45` was missed: the client had 12,973 after the move. Its imports alone are over 1,000 lines, and the rest that could go implements documented behavior, such as the watchdog.

## A second attempt

Six calls counted their own pending replies, two queries kept their own waiting callers, and three classes had their own bounded map. `RequestResult`, `QueryCallers` and `ExpiringMap` replaced them. With a shorter `CommitCoordinator`, that removed about 200 lines, and left the traces of 30 and 24 simulator seeds unchanged.
Indexed scans and one lock-free list of open calls added as many.

The aim of 11,222 lines is still missed by far: `73b3dd8f` has 14,511, and 657 more for change feeds. The public API alone has over 2,000. The other large parts each implement documented behavior, or
would only move to another module, like the restore's 470 lines.
