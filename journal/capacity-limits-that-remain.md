# Capacity faults that remain

**Outputs beyond the reserve.** An output that shares its input's stream, or needs more than the input has left free,
still blocks a full space. The inputs were acknowledged before the output's size was known, and may not be evicted, so
no fixed reserve suffices. `max_bytes` on the input avoids it.
`tests/regressions/capacity/test_output_beyond_the_reserve.py` is expected to fail.

**Repair without capacity.** If the live nodes cannot hold every replica, no order of repairs helps. `status` reports
it.

**Repair and a first output.** Repair takes up to a quarter of what puts leave free, because protection comes first. It
leaves enough for the objects that the node holds of smaller streams. An output that the node has never seen can be of
any size, so only a repair that takes nothing would be safe for it, and that would leave versions unprotected.

**A disk that cannot be freed.** Objects larger than the free RAM cannot leave the disk for a durable output or repair. That
needs a disk of only a few times the RAM, because most of the reserve is otherwise on the disk. I did not fix it: a
reserve on the disk would refuse such objects also in spaces that never have a durable stream.

**Slow ranks under a quota.** Without a run, the puts of a fast rank before the slow one's first are the same as those of a
stream with one name, which may fill its quota. In a run, the slow ranks' sizes are unknown until they put. Reserving
more than half [blocked other runs](quota-reserve-for-slow-ranks.md).

**A flush without space or time.** What is only in RAM has nowhere to go if every node stops and the disks are full, or
if SIGKILL comes first. Only writing before the acknowledgement avoids that, which is `durability="disk"`.

**The OOM killer** takes the process with the highest score. Lowering a node's `oom_score_adj` needs `CAP_SYS_RESOURCE`, and
a node does not know the ranks that have not connected. It can only stay small, which it does by polling.

`tests/regressions/capacity/test_capacity_limits.py` has an expected failure for each of these, and for repair without capacity.
