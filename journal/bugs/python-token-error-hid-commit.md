# An invalid `after` made Python deny a committed request

**Found by** an independent tester. `run_idempotent(after=None)` raised `TypeError` for a request that had committed, and any exception but `OutcomeUnknownError` means that it has not.

**Cause.** The token was first used outside the block that converts the errors of a call's arguments.

**Fix.** It is set inside that block.

**Test.** `test_claims_no_failure_of_a_request_with_an_invalid_token`.
