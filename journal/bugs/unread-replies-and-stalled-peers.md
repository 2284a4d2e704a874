# Unread replies and stalled peers did not exceed the memory bound

**Reported by** a reader of the manual, which names both as exceptions to `--memory-mib`. Eight runs of independent testers on `54dd0cf3` had not shown it.

Three more runs on `ca27f734`, with nodes of 1,024 MiB on 3 shared cores, did not show it either. No node exited.

| Load | Fault | Peak resident memory |
|---|---|---|
| 3 nodes; 150 sessions with 300 reads of 30 KB each in flight | The client's process pauses for 4 s, 8 times | 659 MiB |
| The same with snapshot reads | The same | 664 MiB |
| 9 nodes with 2 loops; 16 writers of 3 MB | One zone pauses for 4.5 s, 6 times | 757 MiB |

A later run on `de97d6d3` had one such node and 1,000 sessions, each with 30 reads of 30 KB in flight, whose process paused 6 times for 4 s. The node peaked at 932 MiB, and full collections left at most
390 MiB of its heap. But [pages of large values](pages-exhausted-heap.md) did exhaust it, without any pause.

Nothing else was changed. The bounds are per stream and per peer, so a larger cluster may still reach the sum, and the manual keeps both exceptions.
