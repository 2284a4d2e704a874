# The search for rows before a restore did not renew its pin

**Found by** a reading of the code. A search of over 10 minutes, as through many fences, lost its snapshot and could fail.

**Cause.** `EmptinessCheck` pinned its snapshot once.

**Fix.** It renews the pin before a page if a minute has passed.

**Test.** `EmptinessCheckTest`, which fails without the fix.
