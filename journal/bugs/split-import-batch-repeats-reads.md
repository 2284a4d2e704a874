# A split batch of an import read a key once per line

**Found by** a tester's script, in which `import --skip-existing` read 4.8 GB for 2.4 GB of existing values, and exceeded the script's 400 s.

**Cause.** The file has each key twice. A batch reads each of its keys once, but after a split each part read it again.

**Fix.** A split keeps only the batch's last line of each key. Lines in different batches still read their key each, and no request returns the existence of a key
without its value. Even one read of 2.4 GB takes about 460 s at the default 5 MiB/s of one node, so such an import needs a higher rate.

**Test.** `ImportBatchRunnerTest`, which fails without the fix.
