# A paused client delayed the scans of others

**Found by** an independent tester, who paused a process that read 4 MiB values through a proxy.

**Symptom.** Other sessions' scans of one small row took 1.1 to 1.4 s.

**Cause.** The paused process's unsent replies filled the loop's bound, so all pages and large reads waited until its connections were
closed, after 1 to 2 s.

**Fix.** `ReplyBacklog` checks progress every 50 ms. Stalled connections no longer count toward the bound of the others, and all together
have twice that bound. If a request waits for that memory, connections that have stalled for 150 ms are closed. Closing them without a
waiter disconnected a slow but live client in an existing test.

**Tests.** Both cases of `RequestDispatcherTest.servesPagesOfOtherConnectionsBesideStalledOne` failed before. The tester's
script passes, but on the busy machine of this fix it also passed twice without it, so only the unit test shows the change.

**Cost.** Unsent replies can take twice the former memory. A client that pauses with that much unread is disconnected sooner.
