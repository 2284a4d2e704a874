# A destroyed sector of the log raised no alert

**Found by** an independent tester, with Prometheus at a scrape interval of 10 s. The node logged the damage, and `IntervalKvFilesDamaged` never fired.

**Cause.** The segment was released between two scrapes of `damaged_stores`, and only replaced databases had a counter.

**Fix.** The alert also uses `damage_detections`, which counts damaged log segments and databases, including those that are corrected without a copy.

**Tests.** `DamagedReplicaTest.countsRepairedLogDamageButNoPowerLoss`, which fails without the fix, and a case in `alerts-test.yml`.

**Limit.** A flipped bit that is corrected before its file is opened is only logged.

**Cost.** One more metric, and operators must install the new alert rules. The speed was not measured for this fix alone.
