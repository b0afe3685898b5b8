# Sequences that identify an input

## Problem

`sequence=event.version` lost outputs in four ways, each reproduced on release 0.1: two outputs finished out of
order, the input stream was created again, a new group reprocessed the history, or the output was rolled back. The
put was refused, and the consumer acknowledged its input.

## What identifies a stream's incarnation

| Option | Result |
| --- | --- |
| The stream's deletion epoch | The map forgets it after 1,024 deletions, and it is 0 in every new space. An imported output stream would refuse the outputs of a new input stream. |
| A random id from `create_stream` | An undeclared stream has none, and a put must not involve the controller. |
| A random id per name | Correct, but 8 incompressible bytes in each reclaimed name, and no order for eviction. |
| **The time of the name's first put**, in milliseconds, raised above the origin of every deleted name | Chosen. Uniqueness within a space depends on no clock. It is part of the name's history, so an import keeps it. |

The first version kept one origin per name through an import. That was wrong: the exported space can go on to use
version 6, and so can the importing one, for other bytes. Imported versions keep their origins, and the next put takes a
new one.

## Bounding the history

A set that forgets must refuse what it has forgotten and still accept what is new. Per source (name, origin and
group) it keeps ranges of version numbers, so in-order or shuffled delivery ends as one range. Beyond 8,192 sources it
evicts a quarter, and from then on refuses an unknown source whose origin is not above every evicted one.

Evicting the least recently used sources lets one producer with a fast clock raise that bound above every new name.
Evicting the lowest origins removes a long-lived name that is still in use, for good. The set evicts the lower-origin
half of the less recently used half. These two were rejected by reasoning; `EvictionKeepsActiveAndNewSources` has both
inputs.

What remains: more than 8,192 input names that feed one output name, consumed far from their order of creation, get
`StaleSequenceError`. That is explicit, and the input stays unacknowledged. `test_oldest_input_is_new_after_many_others` is expected to fail.

Removing the eviction was tried, and that test passed. But nothing frees a source: a pipeline with unique input names and one shard of 4 MiB had its input refused after
27,957 names, with fewer than 500 live versions. With eviction, it finished all 40,000. It was reverted, and any higher limit only moves the refusal.

## Rollbacks

A live version stores its sequence, for 8 bytes in every row, and a rollback erases it. That misses a version which was
consumed and retired before the rollback. For `sequence=step` the number itself shows that it was rolled back, so the
shard forgets those when the repeat arrives. Other sequences of already retired versions stay refused.

## Replaying old logs

Each of these changes the result of an existing command. A replica with a snapshot from before the upgrade and one
that replays the same entries after it would diverge, so each log entry names its rules.

## Related decisions

- **A version that was skipped as lost** stays in the stored acknowledgements, and an index of the readable ones is
  rebuilt at each restore. Erasing the acknowledgement when the holder returns would not have freed the versions that
  are already stuck in existing spaces.
- **One client's clock** raised the deduplication horizon of a name, and after a deletion that of the shard. Comparing
  timestamps with the leader's clock fails when the leader is on the same host. An evicted put is below both its name's
  and its client's horizon, so the shard uses the lower of the two, and needs no clock.

## Old sequences in segments

A backlog of 12,000 input names with one output name got `StaleSequenceError` for first-time puts, and so did one version that stayed behind 1,024 gaps. What leaves the
entries now goes to sorted, immutable segments of 8,192 records. A record has the source's id and a range, in about 10 bytes against an entry's 128, so a million fit in the
row that 8,192 entries made 1 MB. The old watermarks rise only when a segment is dropped: beyond 128 segments, or while the shard is over three quarters full, which keeps the
4 MiB shard above working.

| Option (by reasoning) | Verdict |
| --- | --- |
| Carry the group's lowest unacknowledged commit time in each sequence, and forget only below it | Exact and small, but it changes `Sequence` in four languages, a subscriber without a group has no such bound, and one stuck input pins everything. |
| Varint ranges, decoded on a hit | A long-lived source has records in every segment, so each put would decode them all. Fixed widths allow a binary search. |
| Erase from a segment at a rollback | It rewrites 80 KB per version. A rollback that reaches the segments drops them instead, as release 0.3 had already done. |

## The step of an old integer

After a rollback below the 128 tracked runs, the first put above the rollback's step was trusted to have the first undone integer. A survivor that was repeated with a higher
step then committed twice. Refusing every untracked integer would have stopped correct restarts after 256 uneven steps, so evicted runs are now kept in 16 KiB per name, and give the boundary
exactly. Only beyond them are the integers stale. Moving those runs back into the tracked list was tried first, and failed three existing tests: an integer without a step
survives above them, and the set of committed integers cannot reopen a range that it has forgotten.
