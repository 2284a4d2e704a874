# Two of 30,000 seeds fail

**Found by** a developer, who ran the seeds from 7,400,000 on `53a8cfa7`.

| Seed | Failure |
|---|---|
| 7411191 | A pin of 25 s expired early |
| 7417944 | The placement did not converge, with one node down and one draining |

Neither is fixed. `FailingSeedTest` has an expected failure for each.
