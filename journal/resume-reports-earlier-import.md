# `--resume` reported an earlier import of the same file

**Found by** an independent tester, who killed a second `import --overwrite` of one file during its verification. `--resume` then printed "the import was already complete,
so nothing was written", and exited with 0.

**Not changed.** That is the documented result: `--resume` starts no import, and writes nothing after a completion. A command that is killed before its first write leaves
no record, so the cluster cannot tell this case from a first import that was killed after its last write. The manual now says when an import starts.
