# The recorded check at full size

## The question

Clients' requests have been recorded and checked under faults only on one machine, with at most 16 nodes and a few hundred transactions a second. The runs on 90 servers lasted under 4 minutes, had one kind of fault each, and checked a sample of one workload.

Do the promises hold with 90 servers in three zones, 300 shards, 60 million keys and 150,000 reservations a second, during 20 minutes of kills, pauses, partitions and power losses? Does any node exit, or fail to recover?

One machine cannot answer that. It has neither 30 groups, most of which hold no replica of the metadata shard, nor the unsynced writes, backlogs and repairs of that rate.
