# Unread replies and stalled peers did not exceed the memory bound

**Reported by** a reader of the manual, which names both as exceptions to `--memory-mib`. Eight runs of independent testers on `54dd0cf3` had not shown it.

Three more runs on `ca27f734`, with nodes of 1,024 MiB on 3 shared cores, did not show it either. No node exited.

| Load | Fault | Peak resident memory |
|---|---|---|
| 3 nodes; 150 sessions with 300 reads of 30 KB each in flight | The client's process pauses for 4 s, 8 times | 659 MiB |
| The same with snapshot reads | The same | 664 MiB |
| 9 nodes with 2 loops; 16 writers of 3 MB | One zone pauses for 4.5 s, 6 times | 757 MiB |

Nothing was changed. The bounds are per stream and per peer, so a larger cluster may still reach the sum, and the manual keeps both exceptions.
