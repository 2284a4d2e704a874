# The comparison of an import ignored `--max-mib-per-second`

**Found by** an independent tester: 231 MiB in 25 s at a limit of 2 MiB/s.

**Cause.** The throttle was charged for keys, while the comparison reads values.

**Fix.** Both passes charge the bytes that `ReadMeter` has counted. The writing pass charges those beyond the batch's own size.

**Test.** `ImportTest.limitsByteRateOfTheComparison`.
