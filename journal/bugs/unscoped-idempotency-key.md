# Idempotency keys of 0.1.0, which have no scope

Such a row may belong to any scope. Its request must not run again, and no other operation may get its result.

| Option | Result |
|---|---|
| Ignore the row if its digest differs | The first design. An independent tester showed that a repetition with other request bytes committed, where 0.1.0 had refused it |
| Apply the row to every scope | The second design. `billing` then got the result of `booking` for the same order id and request bytes, and never ran: a false success |
| Throw `IdempotencyMismatchException` unless the scope declares the row as its own | Rejected. That exception says that the request has not committed, which is false for an owner that omits the declaration |
| Throw `UnsettledRequestException` unless the scope declares the row as its own | Chosen. It claims nothing, and its message names the declaration |

The store cannot find the owner, because the row has only a name and a digest. Another digest is a mismatch in every scope, which is true whoever owns the row.

**Tests.** `IdempotencyTest.neitherReplaysNorRepeatsAnUnscopedRequestInAScopeThatDoesNotOwnIt`, which replaces an assertion that required the false replay,
`refusesAnotherRequestWithTheNameOfAnUnscopedRow`, and `GatewayIdempotencyTest.replaysAnUnscopedResultOnlyInTheScopeThatOwnsItsName`.

**Cost.** Until a key of 0.1.0 expires, no scope can use its name for another request, and its owner needs one more call to get the result.
