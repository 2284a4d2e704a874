# Ordinary faults of a bucket ended or hung a backup

**Found by** an independent tester with a relay, and by an audit of the SDK.

| Fault | Effect | Fix |
|---|---|---|
| The server ignores `If-None-Match` | A second writer could replace a segment of a complete backup | A [probe](../backup-outcome.md#the-bucket) before the first write |
| A prefix with `//` | The backup failed at its end, and kept its pin | The same probe |
| The server stops reading an upload | The backup hung, and renewed its pin | The request ends after 40 s without progress, and is repeated |
| Errors for a second, or a 409 | The run ended | Requests are repeated for `--retry-seconds`, once one has succeeded |
| The reply for `machine-1` is lost | "has joined before" | The object holds a nonce |
| A default Object Lock retention | Each upload was refused | `Content-MD5`. Shown against a mock only |
| A profile with single sign-on | A missing SDK module | Added `sso`, `ssooidc` and `signin` |

**Tests.** `S3FaultTest`, and `BackupRaceTest.recordsAMachineOnceAlthoughTheReplyIsLost`.

**Cost.** Four requests at the start of each writing process, and an MD5 of each segment.
