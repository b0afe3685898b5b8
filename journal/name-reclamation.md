# Reclaiming names

## Problem

A name counted 400 bytes until its stream was deleted. With one name per object, a shard's default budget ended at 2.3
million names, on the fourth day at 145 million objects a week. A subscription that had seen 64 MiB of names could not
fail over, because it resumed with one message.

## Options

| Option | Result |
| --- | --- |
| Forget retired names | Version numbers and sequences would repeat. |
| Keep a hash of each name | A subscription could not deliver their `retired` events, and an export could not list them. |
| Front-code the names, with a hand-packed row | Every later field of `NameRow` would need its own packing, and a forgotten one would be lost silently. |
| **Delta-code the name and the encoded row** against the previous entry | Chosen. 16.1 bytes charged and 15.4 allocated per name, over 145 million names in 32 shards. |

Only the last was built. A row with an event sequence has an 8-byte hash that does not compress.

The leader chooses the names and measures the blocks, and writes both to the log. So the policy can change without new
log rules, and no admission decision depends on the size of an encoding.

Reclaiming only names that have left the deduplication window would have been simpler, but that window alone holds 7 MB
of names, more than a small budget. Its rows refer to names by row id, which is now reused, and differently on each
replica. A counter in both rows makes the test for a stale reference the same everywhere.

## What went wrong

The first test with a small budget failed once in about ten runs. A full shard refused a put at once instead of at its
timeout, which had been harmless while a full shard stayed full. With reclamation a few log entries behind the puts, it
became a spurious error. The node now repeats the commit.

## Subscriptions

A subscription resumes in pages, and a group member forgets the names that its group has acknowledged. One without a
group still keeps a position for each name that it has seen, in three processes. A watermark over commit times cannot
replace those exactly, because a name can be put again while the subscription is disconnected. A watermark over the
order in which a shard created its names could, but it must survive `recover` and a restore, and was not built.

Instead, `PositionTable` front-codes the positions in blocks of up to 48 names, and only names with events in flight have
other state. A subscription then grows about as the reclaimed names do in the shards, whose budget limits their number.
In `test_positions_of_many_names.py`, three subscriptions to 40,000 names of 410 bytes added 136 MB to their node, and now
add 30 MB, including their queues. Beyond 4,096 names, an event costs the decoding of a block in each process.
`test_memory_of_a_long_subscription.py` shows the remaining growth, and is expected to fail.

## Checking it

One test applies the same random commands to a shard that reclaims and one that does not, and compares every answer. A
temporary build that reclaimed every idle name at once, and compared the voters' checksums every 300 ms, found no
divergence in 81 simulator seeds and 112 cluster, fault and upgrade tests.

## The run with 145 million names

`unique_names_benchmark $(seq 0 31)` puts, acknowledges and retires 145 million names such as
`snapshot/step1200/rank17` through the state machines of 32 shards, with the default `shard_memory` of 1 GiB. One run:

| | Per name | Fullest shard |
| --- | --- | --- |
| Counted against the budget | 16.1 bytes | 73 MB |
| Allocated | 15.4 bytes | |
