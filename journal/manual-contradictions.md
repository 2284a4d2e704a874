# Contradictions in the manual of 0.3.0

An independent reader listed eleven. The aim was to keep the stronger promise of each.

| Subject | Result |
|---|---|
| A late idempotent request | Fixed: it cannot commit once the application has made its call. An earlier delay equals a new repetition |
| Real-time order without the metadata shard | Kept for [about 30 s](holdover.md) instead of 4. The rest is a known issue |
| Strict serializability in the README | The README now names the raw clocks too, whose failure no node can see |
| Timeouts and data | The manual names the exception: a [restored memory](memory-restore.md) that no clock shows |
| A long pause beside a dead member | It counts as a crash, and the changelog now refers to those rules |
| "Every acknowledged commit" after a confirmation | True unless the command needs `--accept-data-loss`, which the runbook now says |
| The retention of idempotency keys | The default is 24 hours, and the API's comments now name the setting |
| Fresh snapshots | Fixed for the default. `FIRST_READ` is an opt-in, and still trusts the clock |
| Failover within 250 ms | **Open.** Back-to-back stalls delay a transaction by up to 300 ms in the simulator |
| The goodput in an overload | **Open** for the bursts in the README's known issues |
| A failed `pinSnapshot` | No client can remove a pin from an unreachable shard. The comment now says that it expires |
