# Snapshot reads and enumerations bypassed admission

**Found by** a reading of the code.

**Symptom.** A session sent them to an overloaded leader at any rate, so only transactions were throttled. They had no priority, and so could raise no threshold.

**Fix.** Each call of a snapshot is admitted like the first read of a transaction. A page of an enumeration waits for the threshold too.

**Tests.** `AdmissionTest`: `sendsNoSnapshotReadToOverloadedLeader`, `refusesSnapshotScanWithoutSendingIt`, `repeatsSnapshotReadAfterRefusalByNode`,
`delaysEnumerationPageUntilTheThresholdHasDecayed`. Each fails without the fix.

**Cost.** Under overload these calls can fail with `DatabaseOverloadedException`, which is a `DatabaseUnavailableException`.
