# Refusals by admission raised no alert

**Found by** an independent tester.

**Cause.** `IntervalKvRequestsRefused` omitted the event `requests_not_admitted`.

**Fix.** The rule includes it, and its series starts at 0.

**Test.** `alerts-test.yml`; `MonitoringTest.exportsEveryMetricOfTheRulesAndTheManual`.
