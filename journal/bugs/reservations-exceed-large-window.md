# Reservations let large prepares exceed their window

**Found by** a review of the tests, in the simulator. Under a flood of 2 MiB values, a small transaction with one conflict took 84 ms instead of under 80.

**Cause.** An older reservation overtakes a younger one, which prevents a deadlock between loops. Both prepares then ran at once, so each step of a
small transaction waited for two fragments instead of one.

**Fix.** A prepare with a reservation waits, ahead of all others, while the running prepares fill the window. Those wait for no reservation, so no deadlock arises.

**Test.** `RequestDispatcherTest.runsOneLargePrepareAtATimeAfterAnOlderReservationHasOvertakenAnother` fails without the fix. `LargeValueFloodTest` passed on seeds 1 to 32.

**Cost.** Such a prepare counts twice toward the rate limit of large transfers.
