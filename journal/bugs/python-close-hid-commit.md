# A close in a signal handler hid a commit from Python

**Found by** an independent tester, with the usual shutdown of a worker: `signal(SIGTERM, lambda *_: database.close())`. In 35 of 60 signals, `run_transaction` raised `AttributeError` for a transaction that had committed.

**Cause.** The connection's lock is reentrant, so the handler closed the socket inside the exchange that it had interrupted. The pool's lock was not reentrant, so a signal at another moment could deadlock.

**Fix.** `close` of a database only marks a connection whose exchange it has interrupted. The exchange then ends at its next check, with the response or with an unknown outcome. The pool's lock is reentrant.

**Test.** `test_reports_each_commit_that_a_close_in_a_signal_handler_interrupts`, which runs the handler at a fixed point.
