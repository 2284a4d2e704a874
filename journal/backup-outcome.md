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

An abandonment deletes the plan before the outcome. So a process that creates the outcome a second time finds no plan, and publishes nothing.

The outcome of an abandonment is an empty object. It was a JSON document at first, and an independent tester showed that `--abandon` then failed on a volume that the backup had filled, and kept the pin.
A store that refuses even an empty object still needs some space first, but the pin is released.

A running process looks for the abandonment every 2 s. It then deletes the segments that have its own token, which it may have stored after the other's listing.
An independent tester made such a segment of changes arrive in a later, complete backup, whose restore then failed: on a slow link the process had skipped its deletion. It now reads again with more time,
and a restore ignores last segments of another backup (`ChangeLogTest.ignoresALateSegmentOfAnAbandonedBackup`). A later continuous backup that reaches such a segment still exits.

`BackupRaceTest` runs up to two backups and two abandonments in random orders of their store calls, with crashes and lost replies.

## What remains

Segment names repeat in a later backup of the same location. A deletion that is delayed across a second abandonment and a whole new backup would hit that backup. Each deletion therefore follows a check of the plan
by less than 0.5 s, or the time that a slow store needs. Only a pause between that clock reading and the request, or a request delayed in the network, is left. Names with the pin id would close it, but change the format of backups.

## The bucket

Nothing checked that a server honors `If-None-Match`. Before its first write, a process now creates a probe twice, lists it and deletes it. That also detects a prefix which the server rewrites.
It cannot prove that the check is atomic, which SeaweedFS is only from 4.18 (by the library audit).

The SDK's timeouts bound a whole attempt, which a slow link would exceed, and its HTTP client has no write timeout. Each request runs on a virtual thread instead, whose interrupt closes its socket after 40 s without progress.
