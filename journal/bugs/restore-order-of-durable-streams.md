# A restore gave the disks to the wrong stream

Found by a code review. A space was full with a `durability="disk"` stream and another of small objects. Its checkpoint
did not restore into an equal space: the durable stream got backpressure from `--disk`.

**Cause.** The order of a restore depended on runs and sizes, but not on durability. The other stream spilled first, and
the nodes did not move enough of it back to RAM. Without a run, 3 of 40 tries failed, all with 20 kB objects in both streams. With a run in the
durable stream, which puts it last, 11 of 12 did.

**Fix.** Durable streams are restored before all others. None of those 12 tries failed afterwards.

**Cost.** The two kinds of stream are no longer copied concurrently.

**Test.** `test_durable_stream_gets_the_disks_before_another` in `test_restore_of_full_space.py`, which failed before the change.
