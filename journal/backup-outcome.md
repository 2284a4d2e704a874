# Completing or abandoning a backup

## Problem

`--abandon` [deleted a backup that had just completed](bugs/abandon-deleted-completed-backup.md). The only atomic operation of a store is to create an absent object, any process can pause or die
between two calls, and a location is used again after an abandonment.

## Options

They were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| List again before the deletions | Only narrows the window |
| A lock object | A dead holder and a paused one look the same |
| Each side writes its marker, and then looks for the other's | Both can see each other, and a manifest then exists for segments that are being deleted |
| `--abandon` creates `manifest.json` as a tombstone | It must be deleted in the end, after which a paused backup creates a manifest without segments |
| **Both create `incomplete/outcome<pin id>.json`** | Chosen. A completion stores its manifest there, so whoever loses can publish it for a winner that has died |

An abandonment deletes the record of the pin, `incomplete/pin<pin id>.json`, before the outcome. So a process that creates the outcome a second time finds no record, and publishes nothing.

The outcome of an abandonment is an empty object. It was a JSON document at first, and an independent tester showed that `--abandon` then failed on a volume that the backup had filled, and kept the pin.
A store that refuses even an empty object still needs some space first, but the pin is released.

A running process looks for the abandonment every 2 s. It then deletes its own segments, which it may have stored after the other's listing.
An independent tester made such a segment of changes arrive in a later, complete backup, whose restore then failed: on a slow link the process had skipped its deletion. It now reads again with more time,
and a restore ignores last segments of another backup (`ChangeLogTest.ignoresALateSegmentOfAnAbandonedBackup`). In format 2, a later continuous backup that reaches such a segment still exits.

`BackupRaceTest` runs up to two backups and two abandonments in random orders of their store calls, with crashes and lost replies.

## Delayed requests

A request that timed out can still take effect, at any later time. In format 2, all backups of a location share most names, and a [delayed deletion hit a later one](bugs/delayed-deletion-damaged-later-backup.md).
The first remedy checked the plan less than 0.5 s before each deletion, which covers a paused process but not the network. Format 3 gives each object that decides anything a name with the pin id.

| Delayed request | Before | Now |
|---|---|---|
| Deletion of a segment | A complete backup lacked it | The name belongs to an abandoned backup |
| Write of a segment | The later backup could not continue | It is ignored, and the completion or an `--abandon` deletes it |
| Write of a machine's record | That machine was refused | It has the prefix too |
| Deletion of `plan.json` | The later backup counted as abandoned. One process could delete its segments while another published the manifest | Running processes continue. A new one asks for `--abandon` |
| Write of `plan.json` | A paused process of the abandoned backup could publish a manifest without segments | `--resume` finds no record of the pin, and asks for `--abandon` |
| Write of the pin's record | No effect | It would revive the backup. So a pin id is used only if its record was stored by a single request |
| Write or deletion of an outcome | No effect | The same. An abandonment's late write abandons the backup that it was sent for |
| Write of `manifest.json` | No effect, because no command deletes it | The same |

| Rejected | Why |
|---|---|
| A permanent tombstone for each abandoned backup | `--abandon` must leave an empty location |
| A plan with a unique name | Two processes that start at once, such as a continuous backup and its standby, need one name to select a plan |
| A conditional deletion by ETag | A directory has none |
| Checking the segments again before the manifest | Delayed writes can restore them, and a delayed deletion can follow |

If every write could be duplicated, no protocol that leaves an empty location would be safe: the duplicates rebuild the state from before the abandonment, and a paused process completes it.
Hence the single request, with the SDK's retries disabled for it. An HTTP proxy that repeats that request by itself is outside this argument.

`BackupRaceTest` also delivers copies of all other requests at random steps of up to three backups and two abandonments. It passed 1,000 seeds, and without the prefix it fails with the second.

Until the finalization, backups keep format 2, because a rollback to 0.3.0 must be able to restore them. They keep the check of 0.5 s, and the first two rows of the table. No naming is both unique and readable by that release:

1. Release 0.3.0 computes each segment's name from its file index and offset, and its manifest has no names. It demands the first segment of each file, also of an empty one. So each backup that it can read has `rows-00000.bin`, and leading empty files cannot move a backup to unused names.
2. Its manual says that `--abandon` deletes the files, and its refusal of an incomplete backup recommends that before a new one. So a deletion of that name is sent, and the location is used again.
3. A deletion without a reply can take effect at any later time, after the last process has ended. No check of a later backup can see it coming, and no process is left to repair it.

So a fix must give up 1 or 2, or depend on the server. None of these was built:

| Option | Why not |
|---|---|
| A marker precedes the deletions, and stays unless each was answered at once. A later backup beside it uses format 3, or is refused | It closes the case. But after each interrupted `--abandon`, which is far more common, a rollback could not restore that location's backup, or it would take none |
| `If-Match` on the deletion | It needs a server that honors the header, and does not cover an `--abandon` of 0.3.0 |

The damage is never silent: a restore and a verification report the missing segment.

## The bucket

Nothing checked that a server honors `If-None-Match`. Before its first write, a process now creates a probe twice, lists it and deletes it. That also detects a prefix which the server rewrites.
It cannot prove that the check is atomic, which SeaweedFS is only from 4.18 (by the library audit).

The SDK's timeouts bound a whole attempt, which a slow link would exceed, and its HTTP client has no write timeout. Each request runs on a virtual thread instead, whose interrupt closes its socket after 40 s without progress.
