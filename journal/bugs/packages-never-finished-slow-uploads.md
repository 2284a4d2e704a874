# The packages never finished a slow upload

**Found by** an independent tester, through Python with a timeout of 25 s. 12 MB of blind writes at 1 MB/s, and 600 KB at 1 Mbit/s, were sent again and again until that timeout.

| Cause | Fix, in both packages |
|---|---|
| A gateway waits 10 s for a stream's first request, which has the timeout. The packages put all buffered writes into it | Above 128 KiB, a request with the options alone goes first |
| A ping waits behind the upload, and the gateway sends nothing until half of its window has arrived. After 3.2 s, the package took it for paused | Empty settings follow each 32 KiB of an upload. Their acknowledgements show the progress |

Pings between the parts would exceed the gateway's limit of one a second. A timeout from an assumed rate would detect a paused gateway late, and still fail on a slower link.
Node.js needs `maxOutstandingSettings`, which its source and tests have, but not its manual.

**The first fix was incomplete,** as that tester showed on a shaped link. Blocking Python did not read while its write was blocked, and so missed the acknowledgements. The buffers of the loopback had hidden that, so the test now shrinks them.

**Cost.** One more round trip for a large first request. By calculation, links below 0.1 Mbit/s still fail.

**Test:** `test_commits_blind_writes_over_a_slow_link`.
