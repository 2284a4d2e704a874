# A shortage of descriptors closed a session

**Found by** an independent tester. Virtual threads made blocking calls while others occupied the carriers, and the process was at its limit on open files for 4 s. Each later call threw `IllegalStateException`.

**Cause.** The background thread replaces a virtual poller that has no carrier, with a new selector. The failure to open that counted as a defect.

**Fix.** It opens the selector first, and keeps the poller if that fails. Timers still run, and it tries again after 20 ms. A spare selector would avoid that wait, for two more descriptors in each session.

**Test.** `SessionIoLoopTest.replacesAStalledPollerAfterAShortageOfDescriptors`.
